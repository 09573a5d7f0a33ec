#pragma once

#include <vector>

#include "common/base/file_descriptor.h"
#include "common/config/deployment.h"

namespace flowstitch::testbed {

// Holds free loopback ports until destruction. Each socket is bound with SO_REUSEADDR and never
// listens, so a node can listen on the port, and restart, while the kernel gives it to nobody else.
class PortReservation {
 public:
  // Throws Error.
  Address reserve_address();

 private:
  std::vector<FileDescriptor> descriptors_;
};

}  // namespace flowstitch::testbed
