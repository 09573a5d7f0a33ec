#include "common/net/release_negotiation.h"

#include <string_view>

namespace flowstitch {
namespace {

// Each name follows its length. A later release lists its own name first, and then this one.
constexpr std::string_view kProtocolList =
    "\x0e"
    "flowstitch/0.7";

const unsigned char* get_protocol_list() {
  return reinterpret_cast<const unsigned char*>(kProtocolList.data());
}

int select_protocol(SSL* /*connection*/, const unsigned char** name, unsigned char* name_size,
                    const unsigned char* offers, unsigned offers_size, void* /*argument*/) {
  unsigned char* selected_name = nullptr;
  const int result = SSL_select_next_proto(&selected_name, name_size, get_protocol_list(),
                                           kProtocolList.size(), offers, offers_size);
  *name = selected_name;
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace

void enable_release_negotiation(SSL_CTX* context) {
  SSL_CTX_set_alpn_protos(context, get_protocol_list(), kProtocolList.size());
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
}

Release get_negotiated_release(const SSL* connection) {
  const unsigned char* name = nullptr;
  unsigned name_size = 0;
  SSL_get0_alpn_selected(connection, &name, &name_size);
  return name_size == 0 ? Release::kVersion6 : Release::kVersion7;
}

}  // namespace flowstitch
