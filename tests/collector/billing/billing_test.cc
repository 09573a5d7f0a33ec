#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "collector/billing/billing_routes.h"
#include "common/batch/batch_encoder.h"
#include "common/flow/address.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kTiming;
constexpr int64_t kJanuaryUs = 1'798'761'600 * kSecondUs;  // 2027-01-01T00:00:00Z
const Epoch kFirstEpoch = kTiming.get_epoch(kJanuaryUs);

// Two shards with one collector each, which call each other's routes directly.
class BillingTest : public testing::Test {
 protected:
  struct Shard : CoverageProvider {
    Shard(BillingTest& test, uint16_t collector_index)
        : test(test),
          context{test.deployment_,
                  collector_index,
                  store,
                  histories,
                  [&test] { return test.now_us_; },
                  [&test](uint16_t shard, const ApiRequest& request, const ByteSink& sink) {
                    sink(test.send_request(request, shard));
                  }} {}

    PeriodCoverage get_period_coverage(const EpochRange& /*range*/) const override {
      return test.coverage_;
    }
    Epoch find_first_retained_epoch(Epoch first) const override {
      return std::max(first, test.first_retained_epoch_);
    }

    BillingTest& test;
    MemoryObjectStore store;
    HistoryBuilder histories{kTiming, {{"a"}, {}}, {true}};
    ApiContext context;
    MergeService merges{kTiming, store, histories};
    BillingService billing{context, *this, merges};
  };

  std::string send_request(const ApiRequest& request, uint16_t shard = 1) {
    for (const auto& route : make_billing_routes(shards_[shard].context, shards_[shard].billing)) {
      if (route.method == request.method && route.path == request.path) {
        return route.handle(request).body;
      }
    }
    throw Error("no route for {}", request.path);
  }

  void register_prefixes(const std::string& table, const char* withdraw = "false") {
    send_request({"POST", "/v1/customers", {{"withdraw", withdraw}}, table});
  }

  // Returns CSV without its header.
  std::string read_rows(const std::string& path, decltype(ApiRequest::parameters) parameters = {}) {
    parameters.emplace("format", "csv");
    const std::string text = send_request({"GET", path, parameters});
    return text.substr(text.find('\n') + 1);
  }

  void add_flow(uint16_t shard, int minute, const char* source, const char* destination,
                uint64_t bytes) {
    const Epoch epoch = kFirstEpoch + minute;
    const int64_t time_us = kTiming.get_start_us(epoch) + kSecondUs;
    const ParsedIpAddress address = parse_ip_address(source).value();
    FlowRecord record{.key = {address.address, parse_ip_address(destination).value().address,
                              ++sequence_, 80, 6, address.ip_version},
                      .context = {.router = 0}};
    record.parts[0] = {1, bytes, time_us, time_us};
    const BatchInfo info{.epoch = epoch, .sequence = sequence_, .shard = shard};
    shards_[shard].store.write_quorum({{epoch, ObjectKind::kBatch, 0, 0, sequence_},
                                       SharedBytes(encode_batch(info, {&record, 1}))});
  }

  Deployment deployment_{.collectors = std::vector<CollectorConfig>(2 * kReplicaCount)};
  int64_t now_us_ = kJanuaryUs + 60 * kSecondUs;
  PeriodCoverage coverage_{1, 1};
  Epoch first_retained_epoch_ = kFirstTimedEpoch;  // Of the other shard.
  uint16_t sequence_ = 0;
  std::array<Shard, 2> shards_{Shard(*this, 0), Shard(*this, kReplicaCount)};
};

TEST_F(BillingTest, AttributesBytesByLongestPrefixOverAllShards) {
  register_prefixes(
      "Customers\n\nCustomer;Prefix;From\nwide;10.0.0.0/8;2027-01-01\n"
      "=narrow;10.1.0.0/16;2027-01-01\nwide;2001:db8::/32;2027-01-01\n");
  add_flow(0, 0, "10.1.2.3", "10.2.0.0", 3000);
  add_flow(1, 0, "2001:db8::1", "2001:db9::", 600);
  add_flow(1, 0, "11.0.0.0", "9.255.255.255", 77);
  coverage_ = {0.5, 0.75};
  EXPECT_EQ(read_rows("/v1/billing"),
            "'=narrow,0,3000,0,80,80,1,0.5,0.75,0\nwide,3000,600,80,16,80,1,0.5,0.75,0\n");
}

TEST_F(BillingTest, FollowsEffectiveDatesAndMarksEpochsWithoutTotals) {
  register_prefixes("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  register_prefixes("customer,prefix,from\nb,10.0.0.0/8,2027-01-01T00:06Z\n");
  register_prefixes("prefix,from\n10.0.0.0/8,2027-01-01T00:07Z\n", "true");
  EXPECT_EQ(read_rows("/v1/customers"),
            "a,10.0.0.0/8,2027-01-01T00:00:00Z,2027-01-01T00:06:00Z\n"
            "b,10.0.0.0/8,2027-01-01T00:06:00Z,2027-01-01T00:07:00Z\n");
  for (int minute = 1; minute < 8; ++minute) {
    for (const uint16_t shard : {0, 1}) add_flow(shard, minute, "10.0.0.1", "1.1.1.1", 50);
  }
  now_us_ += kDayUs;
  EXPECT_EQ(read_rows("/v1/billing", {{"intervals", "true"}}),
            "a,2027-01-01T00:00:00Z,0,400,0.0,0.8,5,1\n"
            "a,2027-01-01T00:05:00Z,0,100,1.0,1.0,1,0\n"
            "b,2027-01-01T00:05:00Z,0,100,1.0,1.0,1,0\n");
}

TEST_F(BillingTest, FollowsRevisionsAndOutlivesRetention) {
  register_prefixes("customer,prefix,from,to\na,10.0.0.0/8,2027-01-01,2027-01-01T00:01Z\n");
  add_flow(0, 0, "10.0.0.1", "1.1.1.1", 300);
  add_flow(1, 0, "10.0.0.1", "1.1.1.1", 300);
  EXPECT_EQ(read_rows("/v1/billing"), "a,0,600,0,16,16,1,1.0,1.0,0\n");
  add_flow(0, 0, "10.0.0.2", "1.1.1.1", 300);
  shards_[0].billing.update_totals(kFirstEpoch, [] { return false; });
  for (Shard& shard : shards_) shard.store.remove_epoch(kFirstEpoch);
  now_us_ += 40 * kDayUs;
  EXPECT_EQ(read_rows("/v1/billing", {{"month", "2027-01"}}), "a,0,900,0,24,24,1,1.0,1.0,0\n");

  EXPECT_THROW(register_prefixes("customer,prefix,from\nb,10.1.0.0/16,2027-01-01\n"), InputError);
  EXPECT_NO_THROW(register_prefixes("customer,prefix,from\nb,11.0.0.0/8,2027-01-01\n"));
}

TEST_F(BillingTest, FollowsALateBatchInAnEpochThatIsNoLongerServed) {
  register_prefixes("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const int minute : {-1, 0}) add_flow(0, minute, "10.0.0.1", "1.1.1.1", 300);
  read_rows("/v1/billing");
  MemoryObjectStore& store = shards_[0].store;
  store.set_first_served_epoch(kFirstEpoch);
  add_flow(0, -1, "10.0.0.1", "1.1.1.1", 300);
  read_rows("/v1/billing");
  const SavedTotals saved = BillingStore(store, kTiming, 1).read_totals({kFirstEpoch, kFirstEpoch});
  EXPECT_EQ(saved.by_epoch.at(kFirstEpoch).previous_digest(),
            store.read_local(kFirstEpoch - 1)->digest);
}

TEST_F(BillingTest, RecomputesTotalsOfEarlierMergeRulesOnly) {
  register_prefixes("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const uint16_t shard : {0, 1}) add_flow(shard, 0, "10.0.0.1", "1.1.1.1", 300);
  const std::string rows = read_rows("/v1/billing");
  const BillingStore store(shards_[0].store, kTiming, 1);
  for (const int version_difference : {-1, 1}) {
    SavedTotals saved = store.read_totals({kFirstEpoch, kFirstEpoch});
    pb::EpochTotals& totals = saved.by_epoch.at(kFirstEpoch);
    totals.set_merge_rules_version(totals.merge_rules_version() + version_difference);
    totals.set_outbound_bytes(0, 600);
    store.write_totals(totals, saved.next_sequence);
    EXPECT_EQ(read_rows("/v1/billing"),
              version_difference < 0 ? rows : "a,0,900,0,24,24,1,1.0,1.0,0\n");
  }
}

TEST_F(BillingTest, KeepsTotalsWhoseFlowsOnlyAnotherShardHasDeleted) {
  register_prefixes("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  for (const uint16_t shard : {0, 1}) add_flow(shard, 0, "10.0.0.1", "1.1.1.1", 300);
  EXPECT_EQ(read_rows("/v1/billing"), "a,0,600,0,16,16,1,1.0,1.0,0\n");
  shards_[1].store.remove_epoch(kFirstEpoch);
  first_retained_epoch_ = kFirstEpoch + 1;
  EXPECT_THROW(register_prefixes("customer,prefix,from\na,11.0.0.0/8,2027-01-01\n"), InputError);
  register_prefixes("customer,prefix,from\na,11.0.0.0/8,2027-01-01T00:01Z\n");
  EXPECT_EQ(read_rows("/v1/billing"), "a,0,600,0,16,16,1,1.0,1.0,0\n");
}

TEST_F(BillingTest, SavesNoRowOfAnInvalidRegistration) {
  for (const std::string row : {"b,10.0.0.0/8,2026-01-01", "b,10.0.0.0/33,", ",11.0.0.0/8,",
                                "b,11.0.0.0/8,01/02/2027", "b,11.0.0.0/8,46388"}) {
    EXPECT_THROW(register_prefixes("customer,prefix,from\na,10.0.0.0/8,\n" + row), InputError)
        << row;
  }
  EXPECT_EQ(read_rows("/v1/customers"), "");
}

TEST(PercentileTest, DiscardsTheLargestFivePercentRoundedDown) {
  for (const auto& [count, expected_rank] : {std::pair{1, 1}, {19, 19}, {20, 19}, {8640, 8208}}) {
    std::vector<Usage> intervals;
    for (int rank = 1; rank <= count; ++rank) intervals.push_back({.inbound_bytes = 300U * rank});
    std::ranges::shuffle(intervals, std::mt19937(1));
    EXPECT_EQ(compute_95th_percentile(intervals, &Usage::inbound_bytes), 8 * expected_rank);
  }
}

TEST(CustomerTableTest, MatchesLinearSearchOnRandomPrefixes) {
  std::mt19937 random(7);
  for (int trial = 0; trial < 200; ++trial) {
    std::map<std::pair<unsigned, unsigned>, std::string> owners;  // By length and first octet.
    for (int index = 0; index < 12; ++index) {
      const unsigned length = random() % 9;
      owners[{length, random() & (0xFF00U >> length) & 0xFF}] = std::to_string(random() % 4);
    }
    std::vector<CustomerPrefix> prefixes;
    for (const auto& [prefix, name] : owners) {
      prefixes.push_back(
          {parse_address_range(fmt::format("{}.0.0.0/{}", prefix.second, prefix.first)), name});
    }
    const CustomerTable table(prefixes);
    for (unsigned octet = 0; octet < 256; ++octet) {
      std::string expected;
      for (const auto& [prefix, name] : owners) {
        if ((octet & (0xFF00U >> prefix.first)) == prefix.second) expected = name;
      }
      for (const uint64_t suffix : {0, 0xFFFFFF}) {
        const size_t index = table.find_customer({4, (uint64_t{octet} << 24 | suffix) << 32, 0});
        const auto customers = table.get_customers();
        ASSERT_EQ(index == customers.size() ? "" : customers[index].name, expected);
      }
    }
  }
}

}  // namespace
}  // namespace flowstitch::collector
