// Prepares the output directory of a run and the deployment in it.
#pragma once

#include "common/base/file_descriptor.h"
#include "common/config/deployment.h"
#include "testbed/cluster/port_reservation.h"
#include "testbed/cluster/testbed.h"

namespace flowstitch::testbed {

// Creates `path`, deletes an earlier run's output from it, and returns a lock on it. Throws
// InputError if another run holds the lock, or if files that no run wrote would be overwritten.
FileDescriptor acquire_output_directory(const std::string& path);

// Creates a deployment on loopback ports, or loads options.config_path. Throws InputError if it
// does not match `scenario`.
Deployment prepare_deployment(const Scenario& scenario, const TestbedOptions& options,
                              PortReservation& ports);

}  // namespace flowstitch::testbed
