#include "common/storage/object_file.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "common/base/error.h"
#include "common/storage/readable_memory.h"

namespace flowstitch {
namespace {

constexpr uint32_t kMagic = 0x424F5346;  // "FSOB"
constexpr uint8_t kFormatVersion = 1;
constexpr size_t kAlignment = 8;

struct Header {
  uint32_t magic;
  uint8_t format_version;
  ObjectKind kind;
  uint16_t source;
  uint64_t epoch;
  uint64_t incarnation;
  uint32_t sequence;
  uint32_t size;
  uint32_t record_count;
  uint16_t shard;
  uint16_t shard_count;
  uint64_t content_checksum;
  uint64_t header_checksum;  // Of the fields above.

  std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  uint64_t compute_header_checksum() const {
    return compute_checksum(get_bytes().substr(0, offsetof(Header, header_checksum)));
  }
};
static_assert(sizeof(Header) == 56 && std::has_unique_object_representations_v<Header>);

size_t get_padding_size(uint32_t size) { return -size_t{size} % kAlignment; }

Header encode_header(const ObjectInfo& info) {
  const ObjectId& id = info.id;
  Header header{kMagic,           kFormatVersion, id.kind,   id.source,         id.epoch,
                id.incarnation,   id.sequence,    info.size, info.record_count, info.shard,
                info.shard_count, info.checksum};
  header.header_checksum = header.compute_header_checksum();
  return header;
}

std::optional<ObjectInfo> decode_header(std::string_view bytes) {
  Header header{};
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.magic != kMagic || header.header_checksum != header.compute_header_checksum()) {
    return std::nullopt;
  }
  if (header.format_version != kFormatVersion) {
    throw InputError("an object file has format version {}; this release reads version {}",
                     header.format_version, kFormatVersion);
  }
  return ObjectInfo{{header.epoch, header.kind, header.source, header.incarnation, header.sequence},
                    header.content_checksum,
                    header.size,
                    header.record_count,
                    header.shard,
                    header.shard_count};
}

}  // namespace

uint64_t get_record_size(const ObjectInfo& info) {
  return sizeof(Header) + info.size + get_padding_size(info.size);
}

uint64_t compute_checksum(std::string_view content) {
  return XXH3_64bits(content.data(), content.size());
}

ContentState check_content(std::string_view content, uint64_t checksum) {
  ObjectRecord record{{.checksum = checksum}, {nullptr, content}};
  return copy_content(record);
}

ContentState copy_content(ObjectRecord& record) {
  std::optional<std::string> copy = try_copy_memory(record.content.view());
  if (!copy) return ContentState::kUnreadable;
  record.content = SharedBytes(*std::move(copy));
  return compute_checksum(record.content.view()) == record.info.checksum ? ContentState::kValid
                                                                         : ContentState::kCorrupt;
}

bool has_checksum(std::string_view content, uint64_t checksum) {
  return check_content(content, checksum) == ContentState::kValid;
}

std::vector<ObjectLocation> append_records(Disk& disk, const std::string& path,
                                           std::span<const ObjectRecord> records,
                                           uint64_t& file_size) {
  static constexpr std::array<char, kAlignment> kPadding{};
  std::vector<Header> headers;
  headers.reserve(records.size());
  std::vector<std::string_view> parts;
  std::vector<ObjectLocation> locations;
  for (const auto& [info, content, min_age_us] : records) {
    parts.insert(parts.end(), {headers.emplace_back(encode_header(info)).get_bytes(),
                               content.view(),
                               {kPadding.data(), get_padding_size(info.size)}});
    locations.push_back({info, file_size + sizeof(Header)});
    file_size += get_record_size(info);
  }
  disk.append_to_file(path, parts);
  return locations;
}

ObjectFileScan scan_object_file(std::string_view file) {
  ObjectFileScan scan;
  std::string window;  // A copy of the file from window_offset on.
  uint64_t window_offset = 0;
  for (uint64_t offset = 0; offset < file.size();) {
    if (offset + sizeof(Header) > window_offset + window.size()) {
      const size_t page_remainder = get_page_remainder(&file[offset]);
      auto copy = try_copy_memory(file.substr(offset, std::max(page_remainder, sizeof(Header))));
      if (!copy) {
        offset += page_remainder;
        scan.unreadable_bytes += page_remainder;
        scan.has_read_error = true;
        continue;
      }
      window = *std::move(copy);
      window_offset = offset;
    }
    const std::optional<ObjectInfo> info =
        decode_header(std::string_view(window).substr(offset - window_offset));
    if (info && offset + get_record_size(*info) <= file.size()) {
      scan.objects.push_back({*info, offset + sizeof(Header)});
      offset += get_record_size(*info);
    } else {
      offset += kAlignment;
      scan.unreadable_bytes += kAlignment;
    }
  }
  return scan;
}

bool has_valid_content(std::string_view file, const ObjectLocation& location) {
  const auto& [info, offset] = location;
  return offset <= file.size() && has_checksum(file.substr(offset, info.size), info.checksum);
}

}  // namespace flowstitch
