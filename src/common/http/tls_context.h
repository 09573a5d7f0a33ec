#pragma once

#include <boost/asio/ssl/context.hpp>

#include <functional>

#include "common/config/deployment.h"

namespace flowstitch {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

// Returns a context for TLS 1.2 and later. With an authority_path, the peer must present a
// certificate of that authority. An empty certificate_path presents none. Throws InputError.
asio::ssl::context load_tls_context(const TlsFiles& files);

// From now on, all contexts of this process also accept a certificate that is valid at the time of
// `read_time_us` instead of the system time, so that a wrong system clock isolates no node.
// `read_time_us` must be thread-safe, and may be empty. Thread-safe.
void set_certificate_clock(std::function<int64_t()> read_time_us);

}  // namespace flowstitch
