#include "common/http/tls_context.h"

#include "common/base/error.h"
#include "common/base/file.h"

namespace flowstitch {

asio::ssl::context load_tls_context(const TlsFiles& files) {
  asio::ssl::context context(asio::ssl::context::tls);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  SSL_CTX_set_mode(context.native_handle(), SSL_MODE_NO_AUTO_CHAIN);  // Peers have the authority.
  ErrorCode error;
  const auto check_loaded = [&](const std::string& path) {
    if (error) throw InputError("cannot load {}: {}", path, error.message());
  };
  if (!files.authority_path.empty()) {
    context.add_certificate_authority(asio::buffer(read_file(files.authority_path)), error);
    check_loaded(files.authority_path);
    context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  }
  if (files.certificate_path.empty()) return context;
  context.use_certificate_chain(asio::buffer(read_file(files.certificate_path)), error);
  check_loaded(files.certificate_path);
  context.use_private_key(asio::buffer(read_file(files.key_path)), asio::ssl::context::pem, error);
  check_loaded(files.key_path);
  // Loading compares the key only with a certificate of the same algorithm.
  if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw InputError("{} is not the key of {}", files.key_path, files.certificate_path);
  }
  return context;
}

}  // namespace flowstitch
