#include <gtest/gtest.h>

#include "tests/collector/query/sharded_api.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

class QueryFormatTest : public testing::Test {
 protected:
  QueryFormatTest() {
    const int64_t time_us = Timing().get_start_us(ShardedApi::kFirstEpoch);
    api_.save_records(
        ShardedApi::kFirstEpoch,
        {{make_flow_key(1), {1, 2, kNoRouter}, 0x12, 1, 7, {{{2, 300, time_us, time_us + 5}}}},
         {make_flow_key(4), {kNoRouter, 1, 0}, 0, 1, 7, {{{1, 40, time_us, time_us}}}}});
  }

  ShardedApi api_{2};
};

TEST_F(QueryFormatTest, JsonLinesHaveTheContextAndTheIngressRouters) {
  EXPECT_EQ(api_.fetch("/v1/records", {{"top", "1"}}),
            R"({"epoch":30000000,"src_addr":"10.0.0.1","dst_addr":"10.0.0.1","src_port":1,)"
            R"("dst_port":1,"protocol":6,"tcp_flags":18,"previous":"=1+1","router":"c,\"d\"",)"
            R"("next":null,"version":7,"packets":2,"bytes":300,"first_us":1800000000000000,)"
            R"("last_us":1800000000000005,"status":"unique","ingress_routers":["a","=1+1"],)"
            R"("merged_packets":2,"merged_bytes":300})"
            "\n");
}

TEST_F(QueryFormatTest, RouterNamesStayTextInCsv) {
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "2"},
                                     {"format", "csv"},
                                     {"fields", "src_addr,router,next,ingress_routers"}}),
            "src_addr,router,next,ingress_routers\n"
            "10.0.0.1,\"c,\"\"d\"\"\",,\"a|=1+1\"\n"
            "2001:db8::4,'=1+1,a,'=1+1\n");
}

TEST_F(QueryFormatTest, TableAlignsItsColumns) {
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "2"},
                                     {"format", "table"},
                                     {"fields", "first_us,src_addr,tcp_flags,packets,next"}}),
            "first_us              src_addr         tcp_flags     packets  next\n"
            "2027-01-15T08:00:00Z  10.0.0.1          ...A..S.           2  -\n"
            "2027-01-15T08:00:00Z  2001:db8::4       ........           1  a\n");
}

TEST_F(QueryFormatTest, JsonAndTheSummaryLineStateTheCoverage) {
  const std::string summary = R"({"coverage":{"min_coverage":0.5}})";
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "2"}, {"format", "json"}, {"fields", "bytes"}}),
            "{\"summary\":" + summary + ",\"rows\":[\n{\"bytes\":300}\n,{\"bytes\":40}\n]}\n");
  EXPECT_EQ(api_.fetch("/v1/flows", {{"port", "9"}, {"summary", "true"}}), summary + "\n");
}

TEST_F(QueryFormatTest, RowStreamDecodesByteByByteAndDetectsTruncation) {
  uint64_t merged_bytes = 0;
  RowStreamDecoder decoder([&](auto rows) {
    for (const FlowRow& row : rows) merged_bytes += row.merged_bytes;
  });
  for (const char byte : api_.fetch("/v1/records", {{"format", "binary"}, {"summary", "true"}})) {
    EXPECT_THROW(decoder.check_end(), Error);
    decoder.add_bytes({&byte, 1});
  }
  decoder.check_end();
  EXPECT_EQ(merged_bytes, 340);
  EXPECT_THROW(RowStreamDecoder([](auto) {}).add_bytes("not a row stream"), Error);
}

TEST_F(QueryFormatTest, FailsInsteadOfOmittingAnUnavailableShard) {
  api_.unavailable_shard = 1;
  EXPECT_THROW(api_.fetch("/v1/flows", {}), UnavailableError);
  EXPECT_THROW(api_.fetch("/v1/flows", {{"total", "true"}}), UnavailableError);
  EXPECT_THROW(api_.fetch("/v1/epochs", {}), UnavailableError);
}

TEST_F(QueryFormatTest, FailsIfRetentionDeletesAReportedEpochBeforeTheScan) {
  for (const uint16_t shard : {1, 0}) {
    api_.expiring_shard = shard;
    EXPECT_THROW(api_.fetch("/v1/flows", {}), UnavailableError);
    EXPECT_THROW(api_.fetch("/v1/flows", {{"total", "true"}}), UnavailableError);
    EXPECT_THROW(api_.fetch("/v1/records", {{"top", "1"}}), UnavailableError);
  }
}

TEST_F(QueryFormatTest, IngressRoutersFollowTheLastSavedRoutesInAnEpochWithoutHistory) {
  // With a direct link to the third router, the first no longer reaches it through the second.
  const Topology triangle = make_symmetric_topology(3, {{0, 1}, {1, 2}, {0, 2}});
  EpochInputs({}, ShardedApi::kFirstEpoch - 2, triangle).save_objects(api_.get_store(0));
  EXPECT_EQ(api_.fetch("/v1/flows", {{"top", "1"}, {"fields", "ingress_routers"}}),
            "{\"ingress_routers\":[\"=1+1\"]}\n");
}

TEST_F(QueryFormatTest, RefusesInvalidParameters) {
  const ShardedApi::Parameters invalid_parameters = {{"address", ""},
                                                     {"address", "10.0.0.1/33"},
                                                     {"address", "10.0.0"},
                                                     {"port", "65536"},
                                                     {"port", "9-8"},
                                                     {"port", "-1"},
                                                     {"protocol", "http"},
                                                     {"tcp_flags", "sin"},
                                                     {"recording_router", "z"},
                                                     {"group_by", "bytes"},
                                                     {"group_by", "epoch,epoch"},
                                                     {"distinct", "epoch,router"},
                                                     {"top", "0"},
                                                     {"top", "100001"},
                                                     {"order_by", "flows"},
                                                     {"fields", "merged_bytes"},
                                                     {"format", "xml"},
                                                     {"prefix_list", "both"}};
  for (const auto& parameter : invalid_parameters) {
    EXPECT_THROW(api_.fetch("/v1/flows", {parameter}), InputError)
        << parameter.first << "=" << parameter.second;
  }
  for (const char* list : {"", "prefix\n", "10.0.0.1\nexample.org\n"}) {
    EXPECT_THROW(api_.fetch("/v1/flows", {}, list), InputError) << list;
  }
}

}  // namespace
}  // namespace flowstitch::collector
