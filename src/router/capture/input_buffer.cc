#include "router/capture/input_buffer.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "common/base/error.h"

namespace flowstitch::router {
namespace {

constexpr size_t kInitialCapacity = size_t{128} << 10;

}  // namespace

InputBuffer::InputBuffer(const std::string& path)
    : name_(path == "-" ? "standard input" : path),
      storage_(kInitialCapacity),
      descriptor_(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                              : open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (descriptor_ < 0) throw InputError("cannot open {}: {}", name_, strerror(errno));
}

InputBuffer::~InputBuffer() { close(descriptor_); }

bool InputBuffer::fill_to(size_t count) {
  if (end_ - begin_ >= count) return true;
  memmove(storage_.data(), storage_.data() + begin_, end_ - begin_);
  end_ -= begin_;
  begin_ = 0;
  if (storage_.size() < count) storage_.resize(count);
  while (end_ < count) {
    const ssize_t size = read(descriptor_, storage_.data() + end_, storage_.size() - end_);
    if (size == 0) return false;
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) throw InputError("cannot read {}: {}", name_, strerror(errno));
    end_ += size;
    read_byte_count_ += size;
  }
  return true;
}

}  // namespace flowstitch::router
