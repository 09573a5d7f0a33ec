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

// The scenario of `options`, whose `faults` also have one for each server of a faulty site. Throws
// InputError.
Scenario load_run_scenario(const TestbedOptions& options);
// Whether load_run_scenario added `fault` for the partition of a site.
bool is_site_partition(const Scenario& scenario, const Scenario::Fault& fault);

// A deployment with the scenario's routers and timing, but without servers or files.
Deployment make_router_deployment(const Scenario& scenario, const std::string& directory);
// Throws InputError if the scenario names a node that `deployment` lacks.
void check_named_processes(const Scenario& scenario, const Deployment& deployment);

// Creates a deployment on loopback ports, or loads options.config_path. Throws InputError if it
// does not match `scenario`.
Deployment prepare_deployment(const Scenario& scenario, const TestbedOptions& options,
                              PortReservation& ports);

}  // namespace flowstitch::testbed
