#include "client/follow/output_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>

#include "common/base/error.h"

namespace flowstitch::client {
namespace {

constexpr std::array kInvalidPathErrors = {EACCES, EISDIR,  ELOOP, ENAMETOOLONG,
                                           ENOENT, ENOTDIR, EPERM, EROFS};
constexpr std::streamoff kScanBlockBytes = 65536;

}  // namespace

OutputFile::OutputFile(const std::string& path)
    : name_(path == "-" ? "standard output" : path),
      descriptor_(path == "-" ? dup(STDOUT_FILENO)
                              : open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0640)) {
  if (descriptor_.get() >= 0) return;
  if (std::ranges::count(kInvalidPathErrors, errno) > 0) {
    throw InputError("cannot open {}: {}", name_, strerror(errno));
  }
  throw Error("cannot open {}: {}", name_, strerror(errno));
}

void OutputFile::append_bytes(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size();) {
    const ssize_t count = write(descriptor_.get(), bytes.data() + offset, bytes.size() - offset);
    const int error = errno;
    if (count >= 0) {
      offset += count;
    } else if (error == EAGAIN) {  // Standard output can be inherited in non-blocking mode.
      pollfd request{.fd = descriptor_.get(), .events = POLLOUT};
      poll(&request, 1, -1);
    } else if (error != EINTR) {
      remove_last_bytes(offset);
      throw Error("cannot write to {}: {}", name_, strerror(error));
    }
  }
}

// With O_APPEND, the offset is 0 until a write succeeds. It precedes the end of the file also if
// another process has appended since.
void OutputFile::remove_last_bytes(size_t byte_count) {
  const int descriptor = descriptor_.get();
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || lseek(descriptor, 0, SEEK_CUR) != status.st_size) return;
  if (ftruncate(descriptor, status.st_size - static_cast<off_t>(byte_count)) == 0) {
    lseek(descriptor, 0, SEEK_END);
  }
}

bool OutputFile::has_content() const {
  struct stat status {};
  return fstat(descriptor_.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_size > 0;
}

void OutputFile::end_last_line(bool must_remove) {
  if (!has_content()) return;
  // A shell opens standard output only for writing.
  std::ifstream input(fmt::format("/proc/self/fd/{}", descriptor_.get()), std::ios::ate);
  if (!input) return;
  const std::streamoff size = input.tellg();
  std::streamoff line_start = size;
  // After a power loss, a file can end with any number of zero bytes.
  for (std::string block; line_start > 0;) {
    block.resize(std::min(line_start, kScanBlockBytes));
    line_start -= std::ssize(block);
    if (!input.seekg(line_start).read(block.data(), std::ssize(block))) {
      throw Error("cannot read the last line of {}", name_);
    }
    if (const size_t index = block.rfind('\n'); index != std::string::npos) {
      line_start += static_cast<std::streamoff>(index) + 1;
      break;
    }
  }
  if (line_start == size) return;
  const bool is_removed = must_remove && ftruncate(descriptor_.get(), line_start) == 0;
  lseek(descriptor_.get(), 0, SEEK_END);
  if (!is_removed) append_bytes("\n");
}

void OutputFile::sync_file() {
  // EINVAL stands for a pipe, a socket or a terminal.
  if (fsync(descriptor_.get()) != 0 && errno != EINVAL) {
    throw Error("cannot sync {}: {}", name_, strerror(errno));
  }
}

}  // namespace flowstitch::client
