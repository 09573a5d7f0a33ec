#include "collector/replication/object_writer.h"

#include "common/base/elapsed.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/protocol/object_ids.h"

namespace flowstitch::collector {

void ObjectWriter::add_object(int64_t now_us, const ObjectId& id, const SharedBytes& content,
                              uint64_t checksum, int64_t min_age_us) {
  if (!can_accept(now_us) || is_present(id)) return;
  if (compute_checksum(content.view()) != checksum) {
    throw InputError("{} fails its checksum", format_object_id(id));
  }
  queue_.push_back({{id, checksum, static_cast<uint32_t>(content.size())}, content, min_age_us});
  pending_ids_.insert(id);
  pending_bytes_ += content.size();
  start_write();
}

bool ObjectWriter::can_accept(int64_t now_us) const {
  return pending_bytes_ < store_.get_options().max_pending_bytes &&
         (error_.empty() || has_elapsed(now_us, write_end_us_, retry_interval_us_));
}

void ObjectWriter::start_write() {
  if (is_writing_ || queue_.empty()) return;
  is_writing_ = true;
  std::vector<ObjectInfo> infos;
  for (const ObjectRecord& record : queue_) infos.push_back(record.info);
  const auto error = std::make_shared<std::string>();
  executor_.submit_task(
      [&store = store_, error, records = std::exchange(queue_, {})]() mutable {
        try {
          store.write_objects(std::move(records));
        } catch (const Error& cause) {
          *error = cause.what();
        }
      },
      [this, error, infos = std::move(infos)](int64_t now_us) {
        for (const ObjectInfo& info : infos) {
          pending_ids_.erase(info.id);
          pending_bytes_ -= info.size;
          if (error->empty()) written_bytes_ += info.size;
        }
        if (error_.empty() && !error->empty()) {
          log_error("{}; acknowledging nothing until a write succeeds", *error);
        }
        error_ = *error;
        write_end_us_ = now_us;
        is_writing_ = false;
        start_write();
        handle_write_end_(now_us);
      });
}

}  // namespace flowstitch::collector
