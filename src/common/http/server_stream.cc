#include "common/http/server_stream.h"

#include <algorithm>

namespace flowstitch {
namespace {

// A call on a socket with a timeout fails with EINTR when a paused process resumes.
template <typename Transfer>
bool retry_if_interrupted(Transfer transfer) {
  do {
    errno = 0;
    if (transfer() == 1) return true;
  } while (errno == EINTR);
  return false;
}

}  // namespace

ServerStream::ServerStream(int descriptor, SSL_CTX* tls_context)
    : descriptor_(descriptor), chain_(BIO_new_socket(descriptor, BIO_NOCLOSE), BIO_free_all) {
  if (tls_context == nullptr) return;
  BIO* filter = BIO_new_ssl(tls_context, /*client=*/0);
  if (filter == nullptr) throw std::bad_alloc();
  chain_.reset(BIO_push(filter, chain_.release()));
}

ssize_t ServerStream::read(char* data, size_t size) {
  size_t read_bytes = 0;
  has_failed_ =
      has_failed_ || allowed_bytes_ == 0 || !retry_if_interrupted([&] {
        return BIO_read_ex(chain_.get(), data, std::min(size, allowed_bytes_), &read_bytes);
      });
  allowed_bytes_ -= read_bytes;
  return has_failed_ ? -1 : static_cast<ssize_t>(read_bytes);
}

ssize_t ServerStream::write(const char* data, size_t size) {
  // The library's client accepts a body that ends between a chunk's CR and LF as complete. A short
  // write keeps the last two bytes in one TLS record.
  if (size > 1 && size % SSL3_RT_MAX_PLAIN_LENGTH == 1) size -= 2;
  size_t written_bytes = 0;
  has_failed_ = has_failed_ || !retry_if_interrupted([&] {
                  return BIO_write_ex(chain_.get(), data, size, &written_bytes);
                });
  return has_failed_ ? -1 : static_cast<ssize_t>(written_bytes);
}

}  // namespace flowstitch
