#include "client/ipfix/reservation.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "client/ipfix/row_lists.h"
#include "common/api/row_stream.h"
#include "common/base/boot_id.h"
#include "common/base/error.h"
#include "common/base/file.h"

namespace flowstitch::client {
namespace {

// Upper bounds for IpfixEncoder. The bytes include a row's share of headers and templates.
constexpr size_t kMaxRowsPerMessage = 24;
constexpr uint64_t kMaxEncodedBytesPerRow = 400;

std::string get_reservation_path(const FollowState& state) {
  return state.get_directory() + "/reservation";
}

// Returns false if the file was rotated, or has grown by more than `row_count` rows explain.
bool roll_back_file(const FilePosition& position, size_t row_count) {
  const FileDescriptor file(open(position.path.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_ino != position.inode ||
      static_cast<uint64_t>(status.st_size) - position.size > row_count * kMaxEncodedBytesPerRow) {
    return false;
  }
  if (ftruncate(file.get(), static_cast<off_t>(position.size)) != 0 || fsync(file.get()) != 0) {
    throw Error("cannot truncate {}: {}", position.path, strerror(errno));
  }
  return true;
}

}  // namespace

void save_reservation(const FollowState& state, int64_t start_us, ExportLog& log,
                      const std::optional<FilePosition>& file_position,
                      std::span<const FlowRow> rows) {
  log.sync_file();
  nlohmann::json header{
      {"boot_id", read_boot_id()}, {"start_us", start_us}, {"entry_count", log.get_entry_count()}};
  if (file_position) {
    header["file"] = {{"path", file_position->path},
                      {"inode", file_position->inode},
                      {"size", file_position->size}};
  }
  std::string content;
  append_frame(FrameType::kSummary, header.dump(), content);
  append_row_frames(rows, RowKind::kFlows, content);
  append_frame(FrameType::kEnd, "", content);
  write_file(get_reservation_path(state), content, 0600);
}

void delete_reservation(const FollowState& state, ExportLog& log) {
  log.sync_file();
  // Unlike an unlink, this is durable. A reservation that reappeared would undo finished work.
  write_file(get_reservation_path(state), "", 0600);
}

void recover_reservation(const FollowState& state) {
  const std::string path = get_reservation_path(state);
  if (!std::filesystem::exists(path) || std::filesystem::is_empty(path)) return;
  nlohmann::json header;
  std::vector<FlowRow> rows;
  RowStreamDecoder decoder(
      [&](std::span<const FlowRow> part) { rows.insert(rows.end(), part.begin(), part.end()); },
      [&](FrameType /*type*/, std::string_view text) { header = nlohmann::json::parse(text); });
  decoder.add_bytes(read_file(path));
  decoder.check_end();

  const int64_t start_us = header.at("start_us");
  const uint64_t synced_count = header.at("entry_count");
  ExportLog log(state.get_log_path(start_us));
  const auto file = header.find("file");
  if (file != header.end() &&
      roll_back_file({file->at("path"), file->at("inode"), file->at("size")}, rows.size())) {
    log.truncate_entries(synced_count);
    return delete_reservation(state, log);
  }
  std::span<const FlowRow> doubtful_rows = rows;
  if (header.at("boot_id") == read_boot_id()) {
    // The page cache has kept the log, so only its last message can be unsent.
    const size_t logged_count = std::min(rows.size(), log.get_entry_count() - synced_count);
    doubtful_rows =
        doubtful_rows.first(logged_count).last(std::min(logged_count, kMaxRowsPerMessage));
  } else {
    log.truncate_entries(synced_count);
    log.append_entries(make_log_entries(rows));
  }
  report_doubtful_rows(state, start_us, synced_count, doubtful_rows, "a crash");
  delete_reservation(state, log);
}

}  // namespace flowstitch::client
