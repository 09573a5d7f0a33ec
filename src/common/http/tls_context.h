#pragma once

#include <boost/asio/ssl/context.hpp>

#include "common/config/deployment.h"

namespace flowstitch {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

// Returns a context for TLS 1.2 and later. With an authority_path, the peer must present a
// certificate of that authority. An empty certificate_path presents none. Throws InputError.
asio::ssl::context load_tls_context(const TlsFiles& files);

}  // namespace flowstitch
