// Internal to http/.
#pragma once

#include <httplib.h>

#include <memory>

namespace flowstitch {

// The blocking byte stream of an accepted connection, with a limit on the input.
class ServerStream final : public httplib::Stream {
 public:
  // Does not own `descriptor`. With a `tls_context`, the first read performs the handshake.
  ServerStream(int descriptor, SSL_CTX* tls_context);

  // A read beyond `byte_count` further bytes fails, and so does every write after it.
  void set_allowed_bytes(uint64_t byte_count) { allowed_bytes_ = byte_count; }
  uint64_t get_allowed_bytes() const { return allowed_bytes_; }

  ssize_t read(char* data, size_t size) override;
  ssize_t write(const char* data, size_t size) override;
  bool is_readable() const override { return !has_failed_; }
  bool is_writable() const override { return !has_failed_; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return descriptor_; }

 private:
  int descriptor_;
  std::unique_ptr<BIO, void (*)(BIO*)> chain_;
  uint64_t allowed_bytes_ = 0;
  bool has_failed_ = false;
};

}  // namespace flowstitch
