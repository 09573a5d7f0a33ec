// Internal to net/. Two nodes agree on a release by ALPN (RFC 7301), within the TLS handshake.
#pragma once

#include <openssl/ssl.h>

#include "common/protocol/release.h"

namespace flowstitch {

// Applies to clients and servers. A server refuses a client that offers only other releases.
void enable_release_negotiation(SSL_CTX* context);

// The newest release that both ends of an established connection speak.
Release get_negotiated_release(const SSL* connection);

}  // namespace flowstitch
