#include "client/bgp/mrt_file.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/base/time.h"

namespace flowstitch::client {
namespace {

constexpr size_t kMrtHeaderBytes = 12;
constexpr size_t kMaxMrtRecordBytes = size_t{16} << 20;
constexpr size_t kMrtChunkBytes = size_t{2} << 20;
constexpr uint32_t kMaxDumpDurationSeconds = 3600;

constexpr uint32_t kTableDumpType = 12;  // Its subtype is 1 for IPv4 and 2 for IPv6.
constexpr uint32_t kTableDumpV2Type = 13;
constexpr uint32_t kUpdateType = 16;
constexpr uint32_t kTimedUpdateType = 17;

// Subtypes of kTableDumpV2Type. The others have multicast or VPN routes, or the peers' locations.
constexpr uint32_t kPeerTableSubtype = 1;
constexpr uint32_t kIpv4Subtype = 2;
constexpr uint32_t kIpv6Subtype = 4;
constexpr uint32_t kIpv4AddPathSubtype = 8;
constexpr uint32_t kIpv6AddPathSubtype = 10;
constexpr uint32_t kLastSubtype = 12;

// Reads big-endian fields. Throws InputError.
struct FieldCursor {
  std::string_view bytes;

  std::string_view take_bytes(size_t size, const char* name) {
    if (size > bytes.size()) {
      throw InputError("{} needs {} bytes, but {} are left", name, size, bytes.size());
    }
    return std::exchange(bytes, bytes.substr(size)).substr(0, size);
  }
  uint32_t take_number(size_t size, const char* name) {
    uint32_t number = 0;
    for (const char byte : take_bytes(size, name))
      number = number << 8 | static_cast<uint8_t>(byte);
    return number;
  }
  uint32_t take_prefix_length(size_t address_size) {
    const uint32_t length = take_number(1, "the prefix length");
    if (length > 8 * address_size) throw InputError("the prefix length is {}", length);
    return length;
  }
  void check_end() const {
    if (!bytes.empty()) throw InputError("{} bytes follow the record's content", bytes.size());
  }
};

// Returns whether one of the attributes is LOCAL_PREF.
bool take_attributes(FieldCursor& cursor) {
  constexpr uint32_t kExtendedLengthFlag = 0x10;
  constexpr uint32_t kLocalPreferenceType = 5;
  constexpr uint32_t kCommunitiesType = 8;
  constexpr uint32_t kLargeCommunitiesType = 32;
  FieldCursor attributes{cursor.take_bytes(cursor.take_number(2, "a route"), "a route")};
  bool has_local_preference = false;
  while (!attributes.bytes.empty()) {
    const bool is_long = (attributes.take_number(1, "an attribute") & kExtendedLengthFlag) != 0;
    const uint32_t type = attributes.take_number(1, "an attribute");
    const uint32_t size = attributes.take_number(is_long ? 2 : 1, "an attribute");
    attributes.take_bytes(size, "an attribute");
    if ((type == kLocalPreferenceType && size != 4) ||
        (type == kCommunitiesType && size % 4 != 0) ||
        (type == kLargeCommunitiesType && size % 12 != 0)) {
      throw InputError("attribute {} has {} bytes", type, size);
    }
    has_local_preference |= type == kLocalPreferenceType;
  }
  return has_local_preference;
}

void take_table_dump_route(uint32_t subtype, FieldCursor& cursor, MrtRecord& record) {
  const size_t address_size = subtype == 1 ? 4 : 16;
  cursor.take_bytes(4 + address_size, "the prefix");
  cursor.take_prefix_length(address_size);
  cursor.take_bytes(7 + address_size, "the peer");
  record.has_local_preference.push_back(take_attributes(cursor));
  cursor.check_end();
}

void take_table_dump_v2_routes(uint32_t subtype, FieldCursor& cursor, MrtRecord& record) {
  const bool is_ipv4 = subtype == kIpv4Subtype || subtype == kIpv4AddPathSubtype;
  if (!is_ipv4 && subtype != kIpv6Subtype && subtype != kIpv6AddPathSubtype) return;
  cursor.take_bytes(4, "the sequence number");
  cursor.take_bytes((cursor.take_prefix_length(is_ipv4 ? 4 : 16) + 7) / 8, "the prefix");
  for (uint32_t count = cursor.take_number(2, "the route count"); count > 0; --count) {
    cursor.take_bytes(subtype >= kIpv4AddPathSubtype ? 10 : 6, "a route");
    record.has_local_preference.push_back(take_attributes(cursor));
  }
  cursor.check_end();
}

void take_peer_table(FieldCursor& cursor) {
  cursor.take_bytes(4, "the collector's id");
  cursor.take_bytes(cursor.take_number(2, "the view's name"), "the view's name");
  for (uint32_t count = cursor.take_number(2, "the peer count"); count > 0; --count) {
    const uint32_t flags = cursor.take_number(1, "a peer");
    cursor.take_bytes(4 + ((flags & 1) != 0 ? 16 : 4) + ((flags & 2) != 0 ? 4 : 2), "a peer");
  }
  cursor.check_end();
}

struct MrtHeader {
  uint32_t time = 0;
  uint32_t type = 0;
  uint32_t subtype = 0;
  uint32_t content_size = 0;
};

MrtHeader take_header(FieldCursor& cursor, bool is_first) {
  const MrtHeader header{cursor.take_number(4, "the header"), cursor.take_number(2, "the header"),
                         cursor.take_number(2, "the header"), cursor.take_number(4, "the header")};
  if (header.type == kUpdateType || header.type == kTimedUpdateType) {
    throw InputError("the record is a BGP message; dump the table (routes-mrt), not the updates");
  }
  const uint32_t last_subtype = header.type == kTableDumpType ? 2 : kLastSubtype;
  if ((header.type != kTableDumpType && header.type != kTableDumpV2Type) || header.subtype == 0 ||
      header.subtype > last_subtype || header.content_size > kMaxMrtRecordBytes) {
    throw InputError("type {}, subtype {} and length {} are not those of an MRT table dump{}",
                     header.type, header.subtype, header.content_size,
                     is_first ? "; only gzip and bzip2 are decompressed" : "");
  }
  return header;
}

}  // namespace

MrtFile::MrtFile(std::string path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (file_.get() < 0 || fstat(file_.get(), &status_) != 0) {
    throw InputError("cannot open {}: {}", path_, strerror(errno));
  }
  std::array<char, 3> magic{};
  const std::string_view start(
      magic.data(), std::max<ssize_t>(pread(file_.get(), magic.data(), magic.size(), 0), 0));
  const char* program = start == "\x1f\x8b\x08" ? "gzip" : start == "BZh" ? "bzip2" : nullptr;
  std::array<int, 2> ends = {-1, -1};
  if (program == nullptr) {
    ends[0] = fcntl(file_.get(), F_DUPFD_CLOEXEC, 0);
  } else if (pipe2(ends.data(), O_CLOEXEC) == 0) {
    const FileDescriptor write_end(ends[1]);
    fcntl(ends[1], F_SETPIPE_SZ, 1 << 20);
    decompressor_.emplace(std::vector<std::string>{program, "-dc"}, file_.get(), ends[1]);
  }
  stream_.reset(fdopen(ends[0], "r"));
  if (!stream_) throw Error("cannot read {}: {}", path_, strerror(errno));
}

int64_t MrtFile::get_time_us() const { return first_time_ * kSecondUs; }

MrtChunk MrtFile::read_chunk() {
  MrtChunk chunk{peer_table_};
  for (size_t size = 0; size < kMrtChunkBytes;) {
    std::optional<MrtRecord> record = read_record();
    if (!record) break;
    if (record->has_local_preference.empty()) {
      if (!chunk.records.empty() && chunk.peer_table != peer_table_) break;
      chunk.peer_table = peer_table_;
      continue;
    }
    size += record->bytes.size();
    chunk.records.push_back(*std::move(record));
  }
  return chunk;
}

std::optional<MrtRecord> MrtFile::read_record() {
  if (has_ended_) return std::nullopt;
  MrtRecord record{offset_};
  const auto append_bytes = [&](size_t size) {
    const size_t begin = record.bytes.size();
    record.bytes.resize(begin + size);
    const size_t read_size = fread(record.bytes.data() + begin, 1, size, stream_.get());
    if (read_size < size) check_end(record, begin + read_size);
  };
  try {
    append_bytes(kMrtHeaderBytes);
    if (has_ended_) return std::nullopt;
    FieldCursor cursor{record.bytes};
    const MrtHeader header = take_header(cursor, offset_ == 0);
    add_time(header.time);
    append_bytes(header.content_size);
    cursor.bytes = std::string_view(record.bytes).substr(kMrtHeaderBytes);
    if (header.type == kTableDumpType) {
      take_table_dump_route(header.subtype, cursor, record);
    } else if (header.subtype == kPeerTableSubtype) {
      take_peer_table(cursor);
      peer_table_ = record.bytes;
    } else {
      if (peer_table_.empty()) throw InputError("no peer table precedes the routes");
      take_table_dump_v2_routes(header.subtype, cursor, record);
    }
  } catch (const InputError& error) {
    throw DumpError(path_, record.offset, error.what());
  }
  offset_ += record.bytes.size();
  return record;
}

void MrtFile::check_end(const MrtRecord& record, size_t read_size) {
  has_ended_ = true;
  if (ferror(stream_.get()) != 0) throw InputError("cannot read: {}", strerror(errno));
  if (const std::string error = decompressor_ ? decompressor_->wait_for_error() : "";
      !error.empty()) {
    throw InputError("cannot decompress the rest: {}", error);
  }
  if (read_size > 0) {
    throw InputError("the dump is truncated: it has {} of the {} bytes of a record{}", read_size,
                     record.bytes.size(), read_size < kMrtHeaderBytes ? "'s header" : "");
  }
  struct stat status {};
  if (S_ISREG(status_.st_mode) && fstat(file_.get(), &status) == 0 &&
      (status.st_size != status_.st_size || status.st_mtim.tv_sec != status_.st_mtim.tv_sec ||
       status.st_mtim.tv_nsec != status_.st_mtim.tv_nsec)) {
    throw InputError("the file has changed while it was read; import it once it is complete");
  }
}

void MrtFile::add_time(uint32_t time) {
  first_time_ = std::min(first_time_, time);
  last_time_ = std::max(last_time_, time);
  if (last_time_ - first_time_ > kMaxDumpDurationSeconds) {
    throw InputError("the records' times differ by {} s, so the file has more than one dump",
                     last_time_ - first_time_);
  }
}

}  // namespace flowstitch::client
