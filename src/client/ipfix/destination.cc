#include "client/ipfix/destination.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>
#include <filesystem>

#include "client/follow/output_file.h"
#include "client/ipfix/socket_destination.h"
#include "common/base/error.h"
#include "common/base/file_descriptor.h"

namespace flowstitch::client {
namespace {

class FileDestination final : public Destination {
 public:
  explicit FileDestination(const std::string& path) : path_(path), file_(path) { locate_end(); }

  void send_message(std::string_view message) override {
    file_.append_bytes(message);
    if (end_) end_->size += message.size();
  }

  std::optional<FilePosition> sync_messages() override {
    file_.sync_file();
    if (!end_) return std::nullopt;
    return FilePosition{end_->path, end_->inode, static_cast<uint64_t>(read_status().st_size)};
  }

  bool is_rotated() const override {
    if (!end_) return false;
    struct stat status {};
    if (stat(path_.c_str(), &status) != 0) return errno == ENOENT;
    return status.st_ino != end_->inode || static_cast<uint64_t>(status.st_size) < end_->size;
  }

  void reopen_file() override {
    file_ = OutputFile(path_);
    locate_end();
  }

 private:
  struct stat read_status() const {
    struct stat status {};
    if (fstat(file_.get_descriptor(), &status) != 0) {
      throw Error("cannot read the status of {}: {}", path_, strerror(errno));
    }
    return status;
  }

  // Also makes the directory entry of a new file durable.
  void locate_end() {
    end_.reset();
    const struct stat status = read_status();
    if (path_ == "-" || !S_ISREG(status.st_mode)) return;
    const std::filesystem::path path =
        std::filesystem::absolute(std::filesystem::weakly_canonical(path_));
    end_ = FilePosition{path, status.st_ino, static_cast<uint64_t>(status.st_size)};
    const FileDescriptor directory(open(path.parent_path().c_str(), O_RDONLY));
    if (fsync(directory.get()) != 0) {
      throw Error("cannot sync the directory of {}: {}", path_, strerror(errno));
    }
  }

  std::string path_;
  OutputFile file_;
  // After this process's last write. Empty for standard output, a pipe or a device.
  std::optional<FilePosition> end_;
};

}  // namespace

std::unique_ptr<Destination> open_destination(const std::string& target,
                                              double datagrams_per_second) {
  if (target.starts_with("udp://")) return open_udp_destination(target, datagrams_per_second);
  if (target.starts_with("tcp://")) return open_tcp_destination(target);
  if (target.find("://") != std::string::npos) {
    throw InputError("destination '{}' must start with udp:// or tcp://, or be a file", target);
  }
  return std::make_unique<FileDestination>(target);
}

}  // namespace flowstitch::client
