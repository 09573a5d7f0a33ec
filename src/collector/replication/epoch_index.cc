#include "collector/replication/epoch_index.h"

#include <array>

#include "collector/replication/epoch_index.pb.h"
#include "common/protocol/message.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kFormatVersion = 1;

void check_index(bool is_valid) {
  if (!is_valid) throw Error("an index file is damaged");
}

template <typename Proto>
Proto parse_record(std::string_view file, const ObjectLocation& location) {
  ObjectRecord record{location.info, {nullptr, file.substr(location.offset, location.info.size)}};
  check_index(copy_content(record) == ContentState::kValid);
  return parse_proto<Proto>(record.content.view());
}

ObjectRecord make_record(std::string content) {
  const ObjectInfo info{{}, compute_checksum(content), static_cast<uint32_t>(content.size())};
  return {info, SharedBytes(std::move(content))};
}

EpochIndex decode_summary(const pb::IndexSummary& summary) {
  check_index(summary.format_version() == kFormatVersion &&
              summary.segments_size() == summary.segment_sizes_size());
  EpochIndex index{{}, summary.digest(), summary.object_count()};
  for (int row = 0; row < summary.segments_size(); ++row) {
    index.segment_sizes[summary.segments(row)] = summary.segment_sizes(row);
  }
  if (summary.has_write_times()) {
    index.write_time_us = summary.write_times().object_us();
  }
  if (summary.has_batch_counts()) {
    index.batch_counts = {summary.batch_counts().with_content(), summary.batch_counts().stubs()};
  }
  return index;
}

IndexEntries decode_entries(const pb::IndexEntries& columns, const ObjectIdFilter& is_selected) {
  const std::vector<ObjectId> ids = decode_object_ids(columns.ids());
  for (const int size : {columns.segments_size(), columns.offsets_size(), columns.sizes_size(),
                         columns.checksums_size()}) {
    check_index(size == std::ssize(ids));
  }
  IndexEntries entries;
  for (int row = 0; row < std::ssize(ids); ++row) {
    if (is_selected && !is_selected(ids[row])) continue;
    const RecordPosition position{columns.segments(row), columns.offsets(row)};
    entries.emplace_hint(entries.end(), ids[row],
                         IndexEntry{position, columns.checksums(row), columns.sizes(row)});
  }
  return entries;
}

}  // namespace

std::string get_epoch_directory(Epoch epoch) { return fmt::format("epochs/{}", epoch); }

std::string get_index_path(Epoch epoch) { return get_epoch_directory(epoch) + "/index"; }

std::optional<EpochIndex> read_index_file(Disk& disk, Epoch epoch, IndexParts parts,
                                          const ObjectIdFilter& is_selected) {
  try {
    if (disk.get_used_bytes(get_index_path(epoch)) == 0) return std::nullopt;
    const SharedBytes file = disk.map_file(get_index_path(epoch));
    const std::vector<ObjectLocation> records = scan_object_file(file.view()).objects;
    check_index(records.size() == 2);
    EpochIndex index = decode_summary(parse_record<pb::IndexSummary>(file.view(), records[0]));
    if (parts == IndexParts::kAll) {
      index.entries =
          decode_entries(parse_record<pb::IndexEntries>(file.view(), records[1]), is_selected);
    }
    return index;
  } catch (const Error&) {
    return std::nullopt;
  }
}

void write_index_file(Disk& disk, Epoch epoch, const EpochIndex& index) {
  pb::IndexSummary summary;
  summary.set_format_version(kFormatVersion);
  summary.set_digest(index.digest);
  summary.set_object_count(index.object_count);
  if (index.write_time_us) {
    summary.mutable_write_times()->set_object_us(*index.write_time_us);
  }
  if (index.batch_counts) {
    summary.mutable_batch_counts()->set_with_content(index.batch_counts->with_content);
    summary.mutable_batch_counts()->set_stubs(index.batch_counts->stubs);
  }
  for (const auto& [segment, size] : index.segment_sizes) {
    summary.add_segments(segment);
    summary.add_segment_sizes(size);
  }
  pb::IndexEntries columns;
  for (const auto& [id, entry] : index.entries) {
    columns.mutable_ids()->append(encode_object_id(id));
    columns.add_segments(entry.position.segment);
    columns.add_offsets(entry.position.offset);
    columns.add_sizes(entry.size);
    columns.add_checksums(entry.checksum);
  }
  const std::array records{make_record(summary.SerializeAsString()),
                           make_record(columns.SerializeAsString())};
  uint64_t file_size = 0;
  disk.remove_path(get_index_path(epoch));
  append_records(disk, get_index_path(epoch), records, file_size);
}

}  // namespace flowstitch::collector
