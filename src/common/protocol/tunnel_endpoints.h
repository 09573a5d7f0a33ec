#pragma once

#include <string>
#include <vector>

#include "common/base/error.h"
#include "common/protocol/control.pb.h"

namespace flowstitch {

// Throws InputError.
inline std::vector<std::string> read_endpoint_addresses(const pb::TunnelEndpointList& list) {
  for (const std::string& address : list.addresses()) {
    if (address.size() != 4 && address.size() != 16) {
      throw InputError("a tunnel endpoint's address has {} bytes, not 4 or 16", address.size());
    }
  }
  return {list.addresses().begin(), list.addresses().end()};
}

}  // namespace flowstitch
