// The append-only file of objects that spools and collectors use. See docs/formats/object-file.md.
#pragma once

#include <vector>

#include "common/protocol/object.h"
#include "common/storage/disk.h"

namespace flowstitch {

inline constexpr uint16_t kAllShards = 0xFFFF;

// What a record's header says about its content.
struct ObjectInfo {
  ObjectId id;
  uint64_t checksum = 0;
  uint32_t size = 0;
  uint32_t record_count = 0;    // Used by spools only.
  uint16_t shard = kAllShards;  // Used by spools only.
  uint16_t shard_count = 0;     // Used by spools only. See pb::Upload.
};

struct ObjectRecord {
  ObjectInfo info;
  SharedBytes content;
  int64_t min_age_us = 0;  // For how long another replica has held the object. Not stored.
};

struct ObjectLocation {
  ObjectInfo info;
  uint64_t offset = 0;  // Of the content; a multiple of 8.
};

struct ObjectFileScan {
  std::vector<ObjectLocation> objects;
  uint64_t unreadable_bytes = 0;  // In a torn tail or after a corrupt or unreadable header.
  bool has_read_error = false;    // A later scan may find more objects.
};

// kUnreadable may be temporary: reading the file failed, or the file has been truncated.
enum class ContentState : uint8_t { kValid, kCorrupt, kUnreadable };

// Includes the header and the padding.
uint64_t get_record_size(const ObjectInfo& info);

uint64_t compute_checksum(std::string_view content);
// Both are for content in a file mapping.
ContentState check_content(std::string_view content, uint64_t checksum);
bool has_checksum(std::string_view content, uint64_t checksum);
// Also replaces the mapping, which may change or become unreadable later, by the verified copy.
ContentState copy_content(ObjectRecord& record);

// Appends `records` to a file of `file_size` bytes, without a sync, and updates `file_size`.
std::vector<ObjectLocation> append_records(Disk& disk, const std::string& path,
                                           std::span<const ObjectRecord> records,
                                           uint64_t& file_size);

// Finds every record with a valid header and complete content, whose checksum it does not verify.
// Throws InputError for a record of an unknown format version.
ObjectFileScan scan_object_file(std::string_view file);

bool has_valid_content(std::string_view file, const ObjectLocation& location);

}  // namespace flowstitch
