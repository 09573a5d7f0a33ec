#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/config/deployment.h"
#include "controller/etcd/client.h"

namespace flowstitch::controller {

// Returns a thread-safe client of the JSON gateways of the deployment's etcd members, with the
// certificate in `owner_directory`. It never repeats a request. MemberPool chooses the member.
// Requests fail while `is_partitioned` returns true. Throws InputError if the certificate is
// unreadable.
std::unique_ptr<EtcdClient> make_gateway_client(const Deployment& deployment,
                                                const std::string& owner_directory,
                                                size_t nearest_member = 0,
                                                std::function<bool()> is_partitioned = {});

}  // namespace flowstitch::controller
