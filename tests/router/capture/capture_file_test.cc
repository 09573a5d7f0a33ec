#include "router/capture/capture_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "common/base/error.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {
namespace {

using Words = std::vector<uint32_t>;
using PacketSummary = std::tuple<int64_t, uint16_t, uint16_t>;  // Time, link type and size.

class CaptureFileTest : public testing::TestWithParam<bool> {
 protected:
  void add_words(const Words& words) {
    for (uint32_t word : words) {
      if (is_swapped_) word = __builtin_bswap32(word);
      bytes_.append(reinterpret_cast<const char*>(&word), sizeof(word));
    }
  }

  // Returns the word that add_words stores as the two 16-bit fields.
  uint32_t join_fields(uint32_t first, uint32_t second) const {
    return is_swapped_ ? first << 16 | second : second << 16 | first;
  }

  void add_block(uint32_t type, const Words& body) {
    const auto size = static_cast<uint32_t>(12 + 4 * body.size());
    add_words({type, size});
    add_words(body);
    add_words({size});
  }

  void add_section() { add_block(0x0A0D0D0A, {0x1A2B3C4D, join_fields(1, 0), ~0U, ~0U}); }

  void add_pcap_record(uint32_t seconds, uint32_t fraction, uint32_t size) {
    add_words({seconds, fraction, size, size});
    bytes_.append(size, 'x');
  }

  // Returns the message of the InputError, or an empty string.
  std::string read_capture() {
    const std::string path = directory_.get_path() + "/capture";
    std::ofstream(path) << bytes_;
    packets_.clear();
    try {
      CaptureFile file(path);
      std::array<Packet, 7> buffer;
      while (const size_t count = file.read_packets(buffer)) {
        for (const Packet& packet : std::span(buffer).first(count)) {
          packets_.emplace_back(packet.time_us, packet.link_type, packet.size);
        }
      }
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

  bool is_swapped_ = GetParam();
  std::string bytes_;
  std::vector<PacketSummary> packets_;
  TemporaryDirectory directory_;
};

TEST_P(CaptureFileTest, ReadsPcapRecordsThatSpanBufferRefills) {
  add_words({0xA1B23C4D, join_fields(2, 4), 0, 0, 0, 101});
  std::vector<PacketSummary> expected;
  for (uint32_t index = 0; index < 5000; ++index) {
    const uint32_t size = index == 2500 ? 1'000'000 : index % 300;
    add_pcap_record(index, 1999, size);
    expected.emplace_back(index * int64_t{1'000'000} + 1, 101, std::min(size, 65535U));
  }
  EXPECT_EQ(read_capture(), "");
  EXPECT_EQ(packets_, expected);
}

TEST_P(CaptureFileTest, ReadsTheLengthsOfAnOldPcapVersionInEitherOrder) {
  add_words({0xA1B2C3D4, join_fields(2, 3), 0, 0, 4, 1});
  add_words({0, 1, 60, 4, 0});
  add_words({0, 2, 4, 60, 0});
  EXPECT_EQ(read_capture(), "");
  EXPECT_EQ(packets_, (std::vector<PacketSummary>{{1, 1, 4}, {2, 1, 4}}));
}

TEST_P(CaptureFileTest, ReturnsIntactPcapRecordsBeforeAnError) {
  add_words({0xA1B2C3D4, join_fields(2, 4), 0, 0, 0, 1});
  add_pcap_record(1, 2, 60);
  add_words({1, 3, 0xFFFFFFF0, 60});
  EXPECT_NE(read_capture().find("offset 100: the record declares"), std::string::npos);
  EXPECT_EQ(packets_.size(), 1);
  bytes_.pop_back();
  EXPECT_NE(read_capture().find("truncated"), std::string::npos);
  EXPECT_EQ(packets_.size(), 1);
}

TEST_P(CaptureFileTest, RefusesImpossiblePcapRecordHeaders) {
  for (const Words& header : {Words{0, 0, 0, 0}, Words{1, 3, 136, 60}}) {
    bytes_.clear();
    add_words({0xA1B2C3D4, join_fields(2, 4), 0, 0, 64, 1});
    add_pcap_record(1, 2, 80);
    add_words(header);
    bytes_.append(header[2], 'x');
    add_pcap_record(1, 4, 60);
    EXPECT_NE(read_capture().find("offset 120: the record is corrupt"), std::string::npos);
    EXPECT_EQ(packets_.size(), 1);
  }
}

TEST_P(CaptureFileTest, ReadsPcapngSectionsWithTheirOwnByteOrderAndInterfaces) {
  add_section();
  add_block(1, {join_fields(1, 0), 0});
  add_block(1, {join_fields(113, 0), 0, join_fields(9, 1), 0x8A8A8A8A});  // 1,024 ticks per second.
  add_block(0xBAD, {1, 2, 3});
  add_block(6, {1, 0, 1536, 3, 3, 0});
  add_block(2, {join_fields(0, 5), 0, 42, 4, 4, 0});
  is_swapped_ = !is_swapped_;
  add_section();
  add_block(1, {join_fields(101, 0), 0});
  add_block(3, {1500, 0, 0});
  add_block(6, {0, ~0U, ~0U, 0, 0});
  EXPECT_EQ(read_capture(), "");
  const std::vector<PacketSummary> expected = {
      {1'500'000, 113, 3}, {42, 1, 4}, {42, 101, 8}, {253'402'300'799'000'000, 101, 0}};
  EXPECT_EQ(packets_, expected);

  add_block(6, {1, 0, 0, 0, 0});
  EXPECT_NE(read_capture().find("names interface 1 of 1"), std::string::npos);
  EXPECT_EQ(packets_, expected);
}

TEST_P(CaptureFileTest, ExcludesThePaddingOfATruncatedSimplePacket) {
  add_section();
  add_block(1, {join_fields(101, 0), /*snap length*/ 5});
  add_block(3, {1500, 0, 0});
  EXPECT_EQ(read_capture(), "");
  EXPECT_EQ(packets_, (std::vector<PacketSummary>{{0, 101, 5}}));
}

TEST_P(CaptureFileTest, RejectsOtherFiles) {
  for (const char* content : {"", "source,target\n"}) {
    bytes_ = content;
    EXPECT_NE(read_capture().find("is not a pcap or pcapng file"), std::string::npos);
  }
  EXPECT_THROW(CaptureFile{directory_.get_path()}, InputError);
  EXPECT_THROW(CaptureFile{directory_.get_path() + "/absent"}, InputError);
}

INSTANTIATE_TEST_SUITE_P(BothByteOrders, CaptureFileTest, testing::Bool());

}  // namespace
}  // namespace flowstitch::router
