#include "client/bgp/dump_reader.h"

#include <gtest/gtest.h>

#include <fstream>

#include "common/base/error.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::client {
namespace {

constexpr uint32_t kDumpTime = 1'700'000'000;
constexpr int kSet = 1;
constexpr int kSequence = 2;
constexpr int kConfederation = 3;

std::string encode_number(uint64_t number, int size) {
  std::string bytes;
  while (size-- > 0) bytes.push_back(static_cast<char>(number >> 8 * size));
  return bytes;
}

std::string encode_mrt_record(int type, int subtype, const std::string& content,
                              uint32_t time = kDumpTime) {
  return encode_number(time, 4) + encode_number(type, 2) + encode_number(subtype, 2) +
         encode_number(content.size(), 4) + content;
}

std::string encode_attribute(int type, const std::string& content) {
  return encode_number(0x50, 1) + encode_number(type, 1) + encode_number(content.size(), 2) +
         content;
}

std::string encode_segment(int type, const std::vector<uint32_t>& numbers, int number_size = 4) {
  std::string bytes = encode_number(type, 1) + encode_number(numbers.size(), 1);
  for (const uint32_t number : numbers) bytes += encode_number(number, number_size);
  return bytes;
}

// The peers are 192.0.2.1 in AS 11 and 192.0.2.2 in AS 12.
std::string encode_peer_table() {
  std::string content = encode_number(1, 4) + encode_number(0, 2) + encode_number(2, 2);
  for (const uint32_t number : {1, 2}) {
    content += "\x02" + encode_number(1, 4) + encode_number(0xC0000200 + number, 4) +
               encode_number(10 + number, 4);
  }
  return encode_mrt_record(13, 1, content);
}

std::string encode_entry(int peer_index, const std::string& path, const std::string& more = "") {
  const std::string attributes = encode_attribute(1, {'\0'}) + encode_attribute(2, path) + more;
  return encode_number(peer_index, 2) + encode_number(0, 4) + encode_number(attributes.size(), 2) +
         attributes;
}

// The prefix has the first 24 bits of 10.0.0.0 plus `number`.
std::string encode_rib(uint32_t number, const std::vector<std::string>& entries, int length = 24) {
  std::string content = encode_number(0, 4) + encode_number(length, 1) +
                        encode_number(0x0A0000 + number, 3) + encode_number(entries.size(), 2);
  for (const std::string& entry : entries) content += entry;
  return encode_mrt_record(13, 2, content);
}

class DumpReaderTest : public testing::Test {
 protected:
  DumpedTable read_files(const std::vector<std::string>& contents,
                         const DumpOptions& options = {}) {
    std::vector<std::string> paths;
    for (const std::string& content : contents) {
      std::ofstream(paths.emplace_back(directory_.get_path() + "/" + std::to_string(paths.size())))
          << content;
    }
    return read_dumps(paths, options);
  }

  std::string read_error(const std::vector<std::string>& contents,
                         const DumpOptions& options = {}) {
    try {
      read_files(contents, options);
    } catch (const InputError& error) {
      return error.what();
    }
    return "no error";
  }

  AsPath select_path(const std::vector<std::string>& entries, const DumpOptions& options = {}) {
    return read_files({encode_peer_table() + encode_rib(0, entries)}, options).table.paths.at(0);
  }

  TemporaryDirectory directory_;
  const std::string entry_ = encode_entry(0, encode_segment(kSequence, {11, 7}));
};

TEST_F(DumpReaderTest, SetsConfederationsAndLocalRoutesGiveTheDocumentedNumbers) {
  const auto read_path = [&](const std::string& path, uint32_t local_as = 0) {
    return select_path({encode_entry(0, path)}, {.local_as = local_as});
  };
  const std::string sequence = encode_segment(kSequence, {5, 5, 6});
  EXPECT_EQ(read_path(sequence + encode_segment(kSet, {8, 9})), (AsPath{"5 5 6 {8,9}", 6, 5}));
  EXPECT_EQ(read_path(sequence + encode_segment(kSet, {8})), (AsPath{"5 5 6 {8}", 8, 5}));
  EXPECT_EQ(read_path(encode_segment(kConfederation, {1, 2}) + sequence),
            (AsPath{"(1 2) 5 5 6", 6, 5}));
  EXPECT_EQ(read_path(sequence, 5), (AsPath{"5 5 6", 6, 6}));
  EXPECT_EQ(read_path(encode_segment(kSequence, {5}), 5), (AsPath{"5", 5, 5}));
  EXPECT_EQ(read_path(""), (AsPath{"", 11, 11}));
  EXPECT_EQ(read_path(encode_segment(kSet, {8, 9}), 4), (AsPath{"{8,9}", 4, 4}));
  EXPECT_EQ(read_path(encode_segment(kSequence, {5, 6, 0})), (AsPath{"5 6 0", 6, 5}));
  EXPECT_EQ(read_path(encode_segment(kSequence, {UINT32_MAX, 5, UINT32_MAX})),
            (AsPath{"4294967295 5 4294967295", 5, 5}));
}

TEST_F(DumpReaderTest, TooManyPrefixesAreRefusedBeforeTheRestIsRead) {
  std::string dump = encode_peer_table();
  for (uint32_t number = 0; number < 60'000; ++number) dump += encode_rib(number % 100, {entry_});
  EXPECT_EQ(read_files({dump}, {.max_prefix_count = 100}).table.routes.size(), 100);
  EXPECT_EQ(read_error({dump + "truncated"}, {.max_prefix_count = 99}),
            "the dump has more than 99 prefixes, which is the limit");
}

TEST_F(DumpReaderTest, ErrorsNameAnUnknownCompressionAndOverlongRoutes) {
  const std::string xz_start(
      "\xFD"
      "7zXZ\0\0\4\xE6\xD6\xB4\x46",
      12);
  EXPECT_TRUE(read_error({xz_start}).ends_with("only gzip and bzip2 are decompressed"));
  const std::string segment = encode_segment(kSequence, std::vector<uint32_t>(255, 4'200'000'000));
  EXPECT_EQ(read_error({encode_peer_table() +
                        encode_rib(0, {encode_entry(0, segment + segment + segment)})}),
            "every route's AS path or communities are too long for bgpdump");
}

TEST_F(DumpReaderTest, PeerOptionIgnoresBetterRoutesOfOtherPeers) {
  const std::vector entries = {encode_entry(1, encode_segment(kSequence, {12, 3, 7})), entry_};
  EXPECT_EQ(select_path(entries).neighbor_as, 11);
  EXPECT_EQ(select_path(entries, {{parse_address_range("192.0.2.2").first}}).neighbor_as, 12);
  EXPECT_EQ(read_error({encode_peer_table() + encode_rib(0, entries)},
                       {{parse_address_range("192.0.2.3").first}}),
            "the dump has no route from an address of --peer");
}

TEST_F(DumpReaderTest, FilesOfBothFormatsFormOneTable) {
  const std::string attributes =
      encode_attribute(1, {'\0'}) + encode_attribute(2, encode_segment(kSequence, {9}, 2));
  const std::string old_record = encode_number(0, 4) + encode_number(0x0A000000, 4) + "\x18\x01" +
                                 encode_number(0, 4) + encode_number(1, 4) + encode_number(9, 2) +
                                 encode_number(attributes.size(), 2) + attributes;
  const std::string multicast_record = encode_mrt_record(13, 3, "ignored");
  const std::string first = encode_peer_table() + encode_rib(1, {entry_}) + multicast_record +
                            encode_peer_table() + encode_rib(0, {entry_});
  const DumpedTable dumped =
      read_files({first, encode_mrt_record(12, 1, old_record, kDumpTime - 5)});
  EXPECT_EQ(dumped.time_us, (kDumpTime - 5) * int64_t{1'000'000});
  EXPECT_EQ(dumped.table.paths, (std::vector<AsPath>{{"9", 9, 9}, {"11 7", 7, 11}}));
  EXPECT_NE(read_error({first, encode_mrt_record(12, 1, old_record, kDumpTime + 7200)})
                .find("import each dump separately"),
            std::string::npos);
}

TEST_F(DumpReaderTest, AnOverlongRouteIsOmittedAndCounted) {
  std::string communities;
  for (uint32_t index = 0; index < 1000; ++index)
    communities += encode_number(0xFDE8FDE8 + index, 4);
  const std::string entry = encode_entry(0, "", encode_attribute(8, communities));
  const DumpedTable dumped =
      read_files({encode_peer_table() + encode_rib(0, {entry}) + encode_rib(1, {entry_})});
  EXPECT_EQ(dumped.overlong_route_count, 1);
  EXPECT_EQ(dumped.table.routes.size(), 1);
}

TEST_F(DumpReaderTest, EveryCutWithinARecordNamesItsOffset) {
  const std::string head = encode_peer_table() + encode_rib(0, {entry_});
  const std::string record = encode_rib(1, {entry_});
  for (size_t size = 1; size < record.size(); ++size) {
    const std::string error = read_error({head + record.substr(0, size)});
    EXPECT_NE(error.find(fmt::format("offset {}: the dump is truncated", head.size())),
              std::string::npos)
        << error;
  }
}

// The bad record is in the second chunk, and another one is in the third.
TEST_F(DumpReaderTest, TheFirstBadRecordNamesItsOffset) {
  std::string head = encode_peer_table();
  const std::string padded = encode_entry(0, "", encode_attribute(99, std::string(30'000, 'x')));
  for (uint32_t number = 0; number < 100; ++number) head += encode_rib(number, {padded});
  const std::vector<std::pair<std::string, std::string>> faults = {
      {encode_rib(0, {entry_}, 33), "the prefix length is 33"},
      {encode_rib(0, {entry_ + "x"}), "1 bytes follow"},
      {encode_rib(0, {entry_, ""}), "a route needs 6 bytes"},
      {encode_rib(0, {encode_entry(0, "", "\x40\x08\x05")}), "an attribute needs 5 bytes"},
      {encode_rib(0, {encode_entry(0, "", encode_attribute(8, "abc"))}), "attribute 8 has 3 bytes"},
      {encode_rib(0, {encode_entry(0, encode_segment(9, {1}))}), "a route has an invalid AS path"},
      {encode_rib(0, {encode_entry(2, "")}), "bgpdump refuses the record"},
      {encode_mrt_record(16, 4, "update"), "the record is a BGP message"},
      {encode_mrt_record(13, 3, "later", kDumpTime + 7200), "the records' times differ"},
      {"prefix,asn\n10.0.0.0/8,1\n", "type "}};
  for (const auto& [record, cause] : faults) {
    const std::string error = read_error({head + record + head + record}, {.thread_count = 3});
    EXPECT_NE(error.find(fmt::format("offset {}: {}", head.size(), cause)), std::string::npos)
        << error;
  }
  EXPECT_NE(read_error({encode_rib(0, {entry_})}).find("offset 0: no peer table"),
            std::string::npos);
  EXPECT_NE(read_error({""}).find("has no unicast route"), std::string::npos);
}

}  // namespace
}  // namespace flowstitch::client
