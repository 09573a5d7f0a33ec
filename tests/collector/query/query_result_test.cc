// Compares query results on one and on three shards with a direct evaluation.
#include <gtest/gtest.h>

#include <random>
#include <set>
#include <sstream>

#include "common/flow/address.h"
#include "tests/collector/query/sharded_api.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kFlowsPerEpoch = 20'000;
using Parameters = ShardedApi::Parameters;
using Lines = std::vector<std::string>;
using RowProjection = std::function<std::string(const FlowRow&)>;

std::string format_source(const FlowRow& row) {
  return format_ip_address(row.key.src_addr, row.key.ip_version);
}
std::string format_destination(const FlowRow& row) {
  return format_ip_address(row.key.dst_addr, row.key.ip_version);
}

void sort_rows(std::vector<FlowRow>& rows) {
  std::ranges::sort(rows, {}, [](const FlowRow& row) { return std::tie(row.epoch, row.key); });
}

class QueryResultTest : public testing::TestWithParam<uint16_t> {
 protected:
  // Every fourth flow has a second record, which is a duplicate or a later, smaller part.
  QueryResultTest() {
    std::mt19937_64 random(1);
    for (const Epoch epoch : {ShardedApi::kFirstEpoch, ShardedApi::kFirstEpoch + 1}) {
      std::vector<FlowRecord> records;
      for (uint32_t index = 0; index < kFlowsPerEpoch; ++index) {
        const int64_t time_us = Timing().get_start_us(epoch) + kSecondUs + index;
        FlowRow flow{.key = make_flow_key(index),
                     .counters = {1 + random() % 50, 100 + (random() >> (30 + random() % 30)),
                                  time_us, time_us + 9},
                     .epoch = epoch,
                     .version = index % 2,
                     .context = {kNoRouter, static_cast<RouterId>(random() % 2),
                                 static_cast<RouterId>(random() % 2)},
                     .tcp_flags = static_cast<uint8_t>(random())};
        records.push_back(
            make_single_part_record(flow.key, flow.context, flow.counters, flow.tcp_flags));
        records.back().version = flow.version;
        const int64_t second_us = time_us + (index % 8 == 0 ? kSecondUs : 0);
        if (index % 4 == 0) {
          records.push_back(
              make_single_part_record(flow.key, {.router = 2}, {1, 40, second_us, second_us}));
          records.back().parts[0].ttl = {.min = 63, .max = 63};  // One hop later.
        }
        if (index % 8 == 0) {
          flow.counters = {flow.counters.packets + 1, flow.counters.bytes + 40, time_us, second_us};
          flow.status = RecordStatus::kJoined;
        }
        flow.merged_packets = flow.counters.packets;
        flow.merged_bytes = flow.counters.bytes;
        flows_.push_back(flow);
      }
      api_.save_records(epoch, records);
    }
    sort_rows(flows_);
  }

  std::vector<FlowRow> fetch_rows(Parameters parameters,
                                  const std::optional<std::string>& body = {}) {
    parameters.emplace("format", "binary");
    std::vector<FlowRow> rows;
    RowStreamDecoder decoder(
        [&](auto block) { rows.insert(rows.end(), block.begin(), block.end()); });
    decoder.add_bytes(api_.fetch("/v1/flows", parameters, body));
    decoder.check_end();
    return rows;
  }

  Lines fetch_lines(Parameters parameters, const std::optional<std::string>& body = {}) {
    parameters.emplace("format", "csv");
    std::istringstream stream(api_.fetch("/v1/flows", parameters, body));
    Lines lines;
    for (std::string line; std::getline(stream, line);) lines.push_back(line);
    return {lines.begin() + 1, lines.end()};
  }

  void check_filter(const Parameters& parameters,
                    const std::function<bool(const FlowRow&)>& is_match,
                    const std::optional<std::string>& body = {}) {
    std::vector<FlowRow> expected;
    std::ranges::copy_if(flows_, std::back_inserter(expected), is_match);
    std::vector<FlowRow> rows = fetch_rows(parameters, body);
    sort_rows(rows);
    EXPECT_FALSE(expected.empty());
    EXPECT_TRUE(rows == expected) << testing::PrintToString(parameters);
  }

  void check_groups(Parameters parameters, const RowProjection& get_group,
                    const RowProjection& get_distinct = {},
                    const std::optional<std::string>& body = {}) {
    SCOPED_TRACE(testing::PrintToString(parameters));
    std::map<std::string, std::vector<FlowRow>> groups;
    for (const FlowRow& flow : flows_) groups[get_group(flow)].push_back(flow);
    groups.erase("");  // Rows that the query's filter excludes.
    std::multimap<uint64_t, std::string, std::greater<>> lines_by_bytes;
    for (const auto& [group, rows] : groups) {
      Counters total;
      std::set<std::string> values;
      for (const FlowRow& row : rows) {
        total = {total.packets + row.counters.packets, total.bytes + row.counters.bytes};
        if (get_distinct) values.insert(get_distinct(row));
      }
      const std::string prefix = get_distinct ? fmt::format("{},{}", group, values.size()) : group;
      lines_by_bytes.emplace(
          total.bytes, fmt::format("{},{},{},{}", prefix, rows.size(), total.packets, total.bytes));
    }
    Lines expected;
    for (const auto& [bytes, line] : lines_by_bytes) expected.push_back(line);
    Lines lines = fetch_lines(parameters, body);
    parameters.insert({{"top", "2"}, {"order_by", "bytes"}});
    EXPECT_EQ(fetch_lines(parameters, body), Lines({expected.at(0), expected.at(1)}));
    std::ranges::sort(expected);
    std::ranges::sort(lines);
    EXPECT_TRUE(lines == expected);
  }

  // The memory limit makes the larger aggregations take several passes.
  ShardedApi api_{GetParam(), {.threads = {2}, .group_memory_bytes = 192 << 10}};
  std::vector<FlowRow> flows_;
};

INSTANTIATE_TEST_SUITE_P(ShardCounts, QueryResultTest, testing::Values(1, 3));

TEST_P(QueryResultTest, FiltersByAddress) {
  check_filter({{"address", "10.0.0.7"}}, [](auto& row) {
    return format_source(row) == "10.0.0.7" || format_destination(row) == "10.0.0.7";
  });
  check_filter({{"src_addr", "2001:DB8::7, 10.0.0.0"}}, [](auto& row) {
    return format_source(row) == "2001:db8::7" || format_source(row) == "10.0.0.0";
  });
  check_filter({{"dst_addr", "10.0.2.9/24"}, {"src_addr", "10.0.0.96"}}, [](auto& row) {
    return format_destination(row).starts_with("10.0.2.") && format_source(row) == "10.0.0.96";
  });
  check_filter({{"address", "::/0"}}, [](auto& row) { return row.key.ip_version == 6; });
  check_filter({{"address", "0.0.0.0/0"}}, [](auto& row) { return row.key.ip_version == 4; });
}

TEST_P(QueryResultTest, FiltersByALongPrefixList) {
  std::string list = "Threat feed\r\n\r\nName;CIDR\r\nnested;10.0.3.0/24\r\n";
  for (int index = 0; index < 300'000; index += 3) {
    list += fmt::format("bot;10.{}.{}.{}\r\n", index >> 16, index >> 8 & 255, index & 255);
  }
  const auto is_listed = [](const FlowRow& row) {
    const IpAddress& address = row.key.dst_addr;
    return row.key.ip_version == 4 && (address[2] == 3 || (address[2] * 256 + address[3]) % 3 == 0);
  };
  check_filter({{"prefix_list", "dst_addr"}}, is_listed, list);
}

TEST_P(QueryResultTest, FiltersByOtherFields) {
  check_filter({}, [](auto&) { return true; });
  check_filter({{"from", "1m"}}, [](auto& row) { return row.epoch > ShardedApi::kFirstEpoch; });
  check_filter({{"port", "3,19000-65535"}}, [](auto& row) {
    return row.key.dst_port == 3 || row.key.src_port == 3 || row.key.src_port >= 19000;
  });
  check_filter({{"protocol", "UDP"}, {"dst_port", "0"}},
               [](auto& row) { return row.key.protocol == 17 && row.key.dst_port == 0; });
  check_filter({{"tcp_flags", "SYN,!ack"}},
               [](auto& row) { return row.key.protocol == 6 && (row.tcp_flags & 0x12) == 0x02; });
  check_filter({{"recording_router", "a"}}, [](auto& row) { return row.context.router == 0; });
}

TEST_P(QueryResultTest, FiltersByRandomExpressions) {
  using Expression = std::pair<std::string, std::function<bool(const FlowRow&)>>;
  const IpAddress host = make_flow_key(7).src_addr;
  const std::vector<Expression> tests = {
      {"host 10.0.0.7",
       [&](auto& row) { return row.key.src_addr == host || row.key.dst_addr == host; }},
      {"src and dst ip in [10.0.0.7, ::1]",
       [&](auto& row) { return row.key.src_addr == host && row.key.dst_addr == host; }},
      {"host 192.0.2.1", [](auto&) { return false; }},
      {"dst net 10.0.2/24",
       [](auto& row) { return row.key.ip_version == 4 && row.key.dst_addr[2] == 2; }},
      {"INET6", [](auto& row) { return row.key.ip_version == 6; }},
      {"proto udp", [](auto& row) { return row.key.protocol == 17; }},
      {"port in [1 3]",
       [](auto& row) { return (row.key.src_port | 2) == 3 || (row.key.dst_port | 2) == 3; }},
      {"flags S", [](auto& row) { return row.key.protocol == 6 && (row.tcp_flags & 0x02) != 0; }},
      {"bytes>2m", [](auto& row) { return row.counters.bytes > 2'000'000; }},
      {"packets le 25", [](auto& row) { return row.counters.packets <= 25; }},
      {"duration = 1000", [](auto& row) { return row.status == RecordStatus::kJoined; }},
      {"router '=1+1'", [](auto& row) { return row.context.router == 1; }},
      {"next a", [](auto& row) { return row.context.next == 0; }}};
  std::mt19937 random(GetParam());
  const std::function<Expression(int)> make_expression = [&](int depth) -> Expression {
    if (depth == 0) return tests[random() % tests.size()];
    const Expression first = make_expression(depth - 1);
    const Expression second = make_expression(0);
    const Expression third = make_expression(static_cast<int>(random() % depth));
    return {
        fmt::format("({} or not {} && {})", second.first, first.first, third.first),
        [=](auto& row) { return second.second(row) || (!first.second(row) && third.second(row)); }};
  };
  std::vector<Expression> expressions = tests;
  expressions.emplace_back("host 192.0.2.1 or host 10.0.0.7", tests[0].second);
  for (int index = 0; index < 30; ++index) expressions.push_back(make_expression(1 + index % 3));
  for (const auto& [text, is_match] : expressions) {
    EXPECT_EQ(fetch_lines({{"filter", text}, {"total", "true"}, {"fields", "flows"}}),
              Lines{std::to_string(std::ranges::count_if(flows_, is_match))})
        << text;
  }
}

TEST_P(QueryResultTest, OrdersByTimeAndReturnsPagesWithTheTotalCount) {
  std::ranges::stable_sort(flows_, {}, [](auto& row) { return row.counters.first_us; });
  EXPECT_TRUE(fetch_rows({{"order_by", "time"}, {"offset", "70"}, {"limit", "30"}}) ==
              std::vector(&flows_[70], &flows_[100]));
  EXPECT_TRUE(fetch_rows({{"order_by", "time"}, {"order", "desc"}, {"top", "1"}}) ==
              std::vector{flows_.back()});
  const auto has_count = [&](Parameters parameters, size_t row_count) {
    parameters.insert({{"count", "true"}, {"limit", "3"}, {"format", "json"}});
    return api_.fetch("/v1/flows", parameters)
               .find(fmt::format(R"("row_count":{}}})", row_count)) != std::string::npos;
  };
  EXPECT_TRUE(has_count({}, flows_.size()));
  EXPECT_TRUE(has_count({{"group_by", "src_port"}}, kFlowsPerEpoch));
  const Lines groups = fetch_lines({{"group_by", "dst_addr"}, {"order_by", "bytes"}});
  EXPECT_EQ(fetch_lines({{"group_by", "dst_addr"}, {"offset", "5"}, {"limit", "2"}}),
            Lines({groups[5], groups[6]}));
}

TEST_P(QueryResultTest, GroupsByPrefixAndByAs) {
  const auto format_network = [](const FlowRow& row) {
    if (row.key.ip_version == 4) return fmt::format("10.0.{}.0/24", row.key.dst_addr[2]);
    return std::string(row.key.dst_addr[14] < 2 ? "2001:db8::/119" : "2001:db8::200/119");
  };
  check_groups({{"group_by", "dst_addr/24/119"}, {"distinct", "dst_addr"}}, format_network,
               format_destination);
  const std::string table = "10.0.0.0/8,64500\n10.0.2.0/24,4200000000\n";
  const auto format_as = [](const FlowRow& row) -> std::string {
    return row.key.ip_version == 6 ? "0" : row.key.dst_addr[2] == 2 ? "4200000000" : "64500";
  };
  const Parameters::value_type size = {"as_table_bytes", std::to_string(table.size())};
  check_groups({{"group_by", "dst_as"}, size}, format_as, {}, table);
  check_filter(
      {{"filter", "not dst as 64500"}, size},
      [](auto& row) { return format_destination(row).starts_with("10.0.2."); },
      "10.0.0.0/8\n" + table);
  EXPECT_EQ(
      fetch_lines({{"dst_addr", "10.0.2.1"}, {"limit", "1"}, {"fields", "src_as,dst_as"}, size},
                  table),
      Lines{"64500,4200000000"});
}

TEST_P(QueryResultTest, OmitsGroupsWithTooFewDistinctValues) {
  const Parameters parameters = {{"group_by", "dst_addr"},
                                 {"distinct", "src_port"},
                                 {"order_by", "bytes"},
                                 {"fields", "distinct,dst_addr"}};
  Lines expected = fetch_lines(parameters);
  EXPECT_GT(std::erase_if(expected, [](const std::string& line) { return std::stoi(line) < 16; }),
            0);
  Parameters restricted = parameters;
  restricted.emplace("min_distinct", "16");
  EXPECT_EQ(fetch_lines(restricted), expected);
  restricted.emplace("top", "20");
  EXPECT_EQ(fetch_lines(restricted), Lines(expected.begin(), expected.begin() + 20));
}

TEST_P(QueryResultTest, LimitsAndOrdersRows) {
  EXPECT_EQ(fetch_rows({{"limit", "1500"}}).size(), 1500);
  std::ranges::stable_sort(flows_, std::greater<>(), &FlowRow::merged_packets);
  flows_.resize(30);
  EXPECT_TRUE(fetch_rows({{"top", "30"}, {"order_by", "packets"}}) == flows_);
}

TEST_P(QueryResultTest, AggregatesExactlyWithinTheMemoryLimit) {
  check_groups({{"group_by", "src_addr"}}, format_source);
  check_groups({{"group_by", "dst_addr"}}, format_destination);
  check_groups({{"group_by", "src_addr"}, {"dst_port", "2"}},
               [](auto& row) { return row.key.dst_port == 2 ? format_source(row) : ""; });
  check_groups({{"group_by", "src_addr"}, {"distinct", "dst_addr"}}, format_source,
               format_destination);
  check_groups({{"group_by", "dst_addr"}, {"distinct", "next"}}, format_destination,
               [](auto& row) { return std::to_string(row.context.next); });
  check_groups({{"group_by", "protocol,epoch,version,dst_port,tcp_flags,src_addr"}}, [](auto& row) {
    return fmt::format("{},{},{},{},{},{}", row.key.protocol, row.epoch, row.version,
                       row.key.dst_port, row.tcp_flags, format_source(row));
  });
}

// Equal flow counts give ties that the largest buckets cannot decide, and skewed bytes give none.
TEST_P(QueryResultTest, TopGroupsAreThePrefixOfTheFullOrder) {
  for (const char* key : {"src_addr", "src_addr,dst_addr", "dst_port,dst_addr/30/126"}) {
    for (const std::string counter : {"flows", "packets", "bytes", "distinct"}) {
      Parameters parameters = {{"group_by", key}, {"order_by", counter}};
      if (counter == "distinct") parameters.emplace("distinct", "tcp_flags");
      Lines expected = fetch_lines(parameters);
      expected.resize(7);
      parameters.emplace("top", "7");
      EXPECT_EQ(fetch_lines(parameters), expected) << key << " by " << counter;
    }
  }
}

TEST_P(QueryResultTest, RefusesOneGroupThatExceedsTheMemoryLimit) {
  EXPECT_THROW(fetch_lines({{"distinct", "src_port"}}), InputError);
}

TEST_P(QueryResultTest, CountsFlowsAndRecords) {
  EXPECT_EQ(fetch_lines({{"total", "true"}, {"fields", "flows"}}), Lines{"40000"});
  EXPECT_EQ(fetch_lines({{"total", "true"}, {"address", "192.0.2.1"}}), Lines{"0,0,0"});
  EXPECT_EQ(api_.fetch("/v1/records", {{"total", "true"}, {"fields", "flows"}}),
            "{\"flows\":50000}\n");
  const std::string epochs = api_.fetch("/v1/epochs", {});
  EXPECT_NE(epochs.find(R"("flow_count":20000,"is_merged":true,"record_count":25000)"),
            std::string::npos)
      << epochs;
}

class ShardedTopGroupsTest : public QueryResultTest {
 protected:
  const Parameters top_pair_ = {{"group_by", "src_addr,dst_addr"}, {"top", "1"}};
};

INSTANTIATE_TEST_SUITE_P(ShardCounts, ShardedTopGroupsTest, testing::Values(2));

TEST_P(ShardedTopGroupsTest, IncludeABatchThatArrivesBetweenTheScans) {
  api_.observe_request = [&](uint16_t shard, const ApiRequest& request) {
    if (!request.parameters.contains("bucket_set_bytes")) return;
    const FlowRecord record =
        make_single_part_record({.protocol = 1}, {0, 1, 2}, {1, uint64_t{1} << 50, 0, 0});
    save_batches(api_.get_store(shard), {.epoch = ShardedApi::kFirstEpoch, .sequence = 1},
                 {record});
  };
  EXPECT_EQ(fetch_lines(top_pair_), Lines{"0.0.0.0,0.0.0.0,1,1,1125899906842624"});
}

TEST_P(ShardedTopGroupsTest, NeedAtMostThreeScans) {
  int scan_count = 0;
  api_.observe_request = [&](uint16_t shard, const ApiRequest&) { scan_count += shard; };
  EXPECT_FALSE(fetch_lines(top_pair_).empty());
  EXPECT_LE(scan_count, 3);
}

}  // namespace
}  // namespace flowstitch::collector
