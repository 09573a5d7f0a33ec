#include "collector/samples/sample_directory.h"

#include <gtest/gtest.h>

#include "tests/collector/samples/sampled_network.h"

namespace flowstitch::collector {
namespace {

class SampleDirectoryTest : public testing::Test {
 protected:
  // Router 1 lacks epoch 10. The port 2-2 has packets in epoch 70 only.
  SampleDirectoryTest() {
    for (Epoch offset = 0; offset < 130; ++offset) {
      network_.send_packet({.ingress = 0, .egress = 1});
      if (offset == 70) network_.send_packet({.ingress = 2, .egress = kDiscardHop, .port = 2});
      network_.finish_epoch(offset == 10 ? 1 : kNoRouter);
    }
  }

  void write_hour_files() {
    const IndexBuilder builder = make_sample_directory_builder(
        store_, Timing(),
        [&](const EpochIdentity& identity) { return store_.read_local(identity.epoch); });
    for (const Epoch first : {kFirstSampledEpoch, kFirstSampledEpoch + kEpochsPerHour})
      builder.update_hour(read_epoch_identities(store_, first, first + kEpochsPerHour - 1), {});
  }

  // The epochs count from kFirstSampledEpoch.
  std::string describe_directory(SampleDirectoryRequest request = {.routers = {0, 1, 2}}) {
    request.first = kFirstSampledEpoch + 5;
    request.last = kFirstSampledEpoch + 125;
    const pb::SampleDirectory directory = read_sample_directory(store_, Timing(), request);
    std::string text;
    for (const pb::SampledEpochs& epochs : directory.epochs()) {
      text += fmt::format("{}:{}-{} ", epochs.router(), epochs.first() - kFirstSampledEpoch,
                          epochs.last() - kFirstSampledEpoch);
    }
    for (const pb::SampledPort& port : directory.ports())
      text += fmt::format("{}{}", port.is_leaving() ? '>' : '<', port.name());
    return text;
  }

  SampledNetwork network_{3, 1};
  MemoryObjectStore& store_ = network_.get_store();
};

TEST_F(SampleDirectoryTest, FilesGiveTheAnswerOfTheSamples) {
  const SampleDirectoryRequest port_request{
      .routers = {1, 2}, .ports = {std::vector{hash_port_name("2-2")}, std::vector<uint64_t>()}};
  const std::string expected = describe_directory();
  EXPECT_TRUE(expected.starts_with("0:5-125 1:5-9 1:11-125 2:5-125 <") &&
              expected.ends_with(">1-1"))
      << expected;
  EXPECT_EQ(describe_directory(port_request), "1:5-9 1:11-125 2:5-125 <2-2");
  write_hour_files();
  // The digest stays, so only a reader of this object would notice.
  store_.write_quorum({{kFirstSampledEpoch + 71, ObjectKind::kEdgeSample, 2, 1, 1},
                       SharedBytes(std::string("unreadable"))});
  EXPECT_EQ(describe_directory(), expected);
  EXPECT_EQ(describe_directory(port_request), "1:5-9 1:11-125 2:5-125 <2-2");
}

TEST_F(SampleDirectoryTest, ALateSampleOutdatesItsEpoch) {
  write_hour_files();
  store_.write_quorum({{kFirstSampledEpoch + 11, ObjectKind::kEdgeSample, 1, 1, 1},
                       SharedBytes(encode_edge_sample({Timing().epoch_us}))});
  EXPECT_EQ(describe_directory({.routers = {1}}), "1:5-125 >1-1");
}

}  // namespace
}  // namespace flowstitch::collector
