#include "collector/index/index_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <deque>
#include <iterator>

#include "common/base/cancellation.h"
#include "common/protocol/format_versions.h"

namespace flowstitch::collector {
namespace {

// No entry has this key.
constexpr SortKey kEndKey{UINT64_MAX, UINT64_MAX, UINT64_MAX};
constexpr std::array kAllKeys = {SortKeyRange{{}, kEndKey}};

}  // namespace

std::string encode_index_metadata(const IndexKind& kind, const IndexMetadata& metadata) {
  std::string bytes;
  append_value(kind.version, bytes);
  append_value(kMergeRulesVersion, bytes);
  append_value(metadata.epoch_us, bytes);
  append_value(metadata.timing_bounds, bytes);
  append_values(metadata.epochs, bytes);
  return bytes;
}

IndexFile::IndexFile(const IndexKind& kind, FileDescriptor file) : entries_(std::move(file)) {
  ByteCursor cursor(entries_.get_metadata());
  version_ = cursor.read_value<uint32_t>();
  if (version_ < kind.min_version || version_ > kind.version ||
      cursor.read_value<uint32_t>() != kMergeRulesVersion) {
    throw CorruptDataError("expected format version {} and merge rules {}", kind.version,
                           kMergeRulesVersion);
  }
  metadata_.epoch_us = cursor.read_value<int64_t>();
  metadata_.timing_bounds = cursor.read_value<uint64_t>();
  while (cursor.get_remaining_size() > 0)
    metadata_.epochs.push_back(cursor.read_value<EpochIdentity>());
}

std::optional<IndexFile> open_index_file(const IndexKind& kind, const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) return std::nullopt;
  return IndexFile(kind, std::move(file));
}

IndexFile open_written_index_file(const IndexKind& kind, const std::string& path) {
  std::optional<IndexFile> file = open_index_file(kind, path);
  if (!file) throw Error("cannot open {}: {}", path, strerror(errno));
  return std::move(*file);
}

void merge_index_files(const IndexKind& kind, std::span<const IndexFile> inputs,
                       const IndexMetadata& metadata, const std::string& path,
                       const std::stop_token& stop) {
  const auto read_key = [](SortedFileCursor& cursor) {
    return cursor.read_entry() ? cursor.get_key() : kEndKey;
  };
  std::deque<SortedFileCursor> cursors;
  std::vector<SortKey> keys;
  for (const IndexFile& input : inputs)
    keys.push_back(read_key(cursors.emplace_back(input.get_entries(), kAllKeys)));
  SortedFileWriter writer(path);
  std::vector<size_t> indexes;
  std::vector<std::string_view> values;
  std::string combined;
  // A key is usually in many of the inputs, so a linear search is cheaper than a heap.
  for (SortKey key = std::ranges::min(keys); key != kEndKey; key = std::ranges::min(keys)) {
    check_not_cancelled(stop);
    indexes.clear();
    values.clear();
    combined.clear();
    for (size_t index = 0; index < keys.size(); ++index) {
      if (keys[index] != key) continue;
      indexes.push_back(index);
      values.push_back(cursors[index].get_value());
    }
    kind.combine_values(key, values, combined);
    writer.add_entry(key, combined);
    for (const size_t index : indexes) keys[index] = read_key(cursors[index]);
  }
  writer.finish_file(encode_index_metadata(kind, metadata));
}

}  // namespace flowstitch::collector
