#include "collector/replication/object_writer.h"

#include "common/base/elapsed.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/parallel.h"
#include "common/batch/batch_reader.h"
#include "common/edge_sample/edge_sample.h"
#include "common/protocol/manifest.pb.h"
#include "common/protocol/message.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {
namespace {

// Both bound the wait of an urgent object, and that of the newest epoch.
constexpr int kMaxGroupWriteEpochCount = 4;
constexpr uint64_t kMaxGroupWriteBytes = uint64_t{64} << 20;
constexpr uint64_t kMinVerifiedBytesPerThread = uint64_t{4} << 20;

bool is_urgent_kind(ObjectKind kind) {
  using enum ObjectKind;
  return kind == kManifest || kind == kRoutingHistory || kind == kVersion || kind == kFence ||
         kind == kCustomer || kind == kBillingBallot;
}

}  // namespace

// A stored object that cannot be decoded would fail every query or report of its epoch.
bool is_well_formed(const ObjectId& id, std::string_view content) {
  try {
    if (id.kind == ObjectKind::kManifest) parse_proto<pb::Manifest>(content);
    if (id.kind == ObjectKind::kEdgeSample) check_edge_sample(id, content);
    if (id.kind != ObjectKind::kBatch) return true;
    const BatchReader reader(content);
    reader.load_all_sections();
    const BatchInfo& info = reader.get_info();
    const ObjectId stated_id{info.epoch, id.kind, info.router, info.incarnation, info.sequence};
    if (stated_id != id) throw InputError("its content is {}", format_object_id(stated_id));
    return true;
  } catch (const Error& error) {
    log_error("refusing {}: {}", format_object_id(id), error.what());
    return false;
  }
}

void ObjectWriter::add_object(int64_t now_us, const ObjectId& id, const SharedBytes& content,
                              uint64_t checksum, int64_t min_age_us) {
  add_entry(now_us, {{{id, checksum, static_cast<uint32_t>(content.size())}, content, min_age_us}});
}

void ObjectWriter::add_upload(int64_t now_us, const ObjectId& id, const SharedBytes& content,
                              uint64_t checksum) {
  add_entry(now_us, {.record = {{id, checksum, static_cast<uint32_t>(content.size())}, content},
                     .is_upload = true});
}

bool ObjectWriter::can_accept(int64_t now_us, ObjectKind kind) const {
  const Queue& queue = is_urgent_kind(kind) ? urgent_queue_ : bulk_queue_;
  return queue.pending_bytes < store_.get_options().max_pending_bytes &&
         (error_.empty() || has_elapsed(now_us, write_end_us_, retry_interval_us_));
}

uint64_t ObjectWriter::get_free_bytes(int64_t now_us) const {
  const uint64_t max_bytes = store_.get_options().max_pending_bytes / 2;
  return can_accept(now_us) ? max_bytes - std::min(bulk_queue_.pending_bytes, max_bytes) : 0;
}

ObjectWriter::Queue& ObjectWriter::get_queue(ObjectKind kind) {
  return is_urgent_kind(kind) ? urgent_queue_ : bulk_queue_;
}

void ObjectWriter::add_entry(int64_t now_us, Entry entry) {
  const ObjectInfo info = entry.record.info;
  if (!can_accept(now_us, info.id.kind) || is_present(info.id)) return;
  pending_ids_.insert(info.id);
  newest_epoch_ = std::max(newest_epoch_, info.id.epoch);
  Queue& queue = get_queue(info.id.kind);
  queue.pending_bytes += info.size;
  queue.entries.emplace(info.id.epoch, std::move(entry));
  start_write();
}

// Each epoch adds the syncs of another file, so those that are open or closing get their own write.
void ObjectWriter::take_entries(Queue& queue, Write& write) const {
  auto& entries = queue.entries;
  if (entries.empty()) return;
  const bool is_recent = entries.begin()->first + 1 >= newest_epoch_;
  const uint64_t max_bytes = write.byte_count + kMaxGroupWriteBytes;
  for (int count = is_recent ? 1 : kMaxGroupWriteEpochCount; count > 0 && !entries.empty();
       --count) {
    for (auto [next, end] = entries.equal_range(entries.begin()->first);
         next != end && write.byte_count < max_bytes;) {
      write.entries.push_back(std::move(entries.extract(next++).mapped()));
      write.byte_count += write.entries.back().record.info.size;
    }
  }
}

// Urgent objects get a write of their own, but not two in a row, which could starve the others.
void ObjectWriter::start_write() {
  if (is_writing_ || pending_ids_.empty()) return;
  is_writing_ = true;
  const auto write = std::make_shared<Write>();
  take_entries(urgent_queue_, *write);
  has_skipped_bulk_queue_ = !has_skipped_bulk_queue_ && !write->entries.empty();
  if (!has_skipped_bulk_queue_) take_entries(bulk_queue_, *write);
  executor_.submit_task([&store = store_, write] { verify_and_write(store, *write); },
                        [this, write](int64_t now_us) { finish_write(now_us, *write); });
}

void ObjectWriter::verify_and_write(LocalStore& store, Write& write) {
  const size_t thread_count = std::clamp<size_t>(write.byte_count / kMinVerifiedBytesPerThread, 1,
                                                 store.get_options().write_thread_count);
  run_tasks(write.entries.size(), {thread_count}, [&](size_t index, size_t /*thread_index*/) {
    auto& [record, is_upload, verdict] = write.entries[index];
    if (compute_checksum(record.content.view()) != record.info.checksum) {
      log_warning("discarding {}: it fails its checksum", format_object_id(record.info.id));
      verdict = Verdict::kCorrupt;
    } else if (is_upload && !is_well_formed(record.info.id, record.content.view())) {
      verdict = Verdict::kMalformed;
    }
  });
  std::vector<ObjectRecord> records;
  for (auto& [record, is_upload, verdict] : write.entries) {
    if (verdict == Verdict::kValid) records.push_back(record);
    record.content = {};  // Frees the memory on this thread.
  }
  if (records.empty()) return;
  try {
    store.write_objects(std::move(records));
    write.error.emplace();
  } catch (const Error& cause) {
    write.error = cause.what();
  }
}

void ObjectWriter::finish_write(int64_t now_us, const Write& write) {
  if (write.error) {
    if (error_.empty() && !write.error->empty()) {
      log_error("{}; acknowledging nothing until a write succeeds", *write.error);
    }
    error_ = *write.error;
    write_end_us_ = now_us;
  }
  std::set<ObjectId> malformed_ids;
  for (const auto& [record, is_upload, verdict] : write.entries) {
    const ObjectInfo& info = record.info;
    pending_ids_.erase(info.id);
    get_queue(info.id.kind).pending_bytes -= info.size;
    if (verdict == Verdict::kMalformed) malformed_ids.insert(info.id);
    if (verdict == Verdict::kValid && error_.empty()) written_bytes_ += info.size;
  }
  is_writing_ = false;
  start_write();
  handle_write_end_(now_us, malformed_ids);
}

}  // namespace flowstitch::collector
