#include "common/http/tls_context.h"

#include <mutex>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/time.h"

namespace flowstitch {
namespace {

struct CertificateClock {
  std::mutex mutex;
  std::function<int64_t()> read_time_us;
};

CertificateClock& get_certificate_clock() {
  static auto* clock = new CertificateClock;  // Threads may use it while the process exits.
  return *clock;
}

bool is_valid_by_certificate_clock(const X509* certificate) {
  CertificateClock& clock = get_certificate_clock();
  const std::scoped_lock lock(clock.mutex);
  if (!clock.read_time_us) return false;
  time_t seconds = clock.read_time_us() / kSecondUs;
  return X509_cmp_time(X509_get0_notBefore(certificate), &seconds) < 0 &&
         X509_cmp_time(X509_get0_notAfter(certificate), &seconds) > 0;
}

// OpenSSL calls it for each error in a chain, and continues its other checks if it returns 1.
int handle_verification_result(int is_verified, X509_STORE_CTX* store) {
  if (is_verified == 1) return 1;
  const int error = X509_STORE_CTX_get_error(store);
  if ((error != X509_V_ERR_CERT_NOT_YET_VALID && error != X509_V_ERR_CERT_HAS_EXPIRED) ||
      !is_valid_by_certificate_clock(X509_STORE_CTX_get_current_cert(store))) {
    return 0;
  }
  X509_STORE_CTX_set_error(store, X509_V_OK);
  return 1;
}

}  // namespace

void set_certificate_clock(std::function<int64_t()> read_time_us) {
  CertificateClock& clock = get_certificate_clock();
  const std::scoped_lock lock(clock.mutex);
  clock.read_time_us = std::move(read_time_us);
}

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
    SSL_CTX_set_verify(context.native_handle(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                       handle_verification_result);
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
