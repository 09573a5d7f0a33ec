#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/protocol/state_machine.h"
#include "router/sampling/sampler.h"

namespace flowstitch::router {

class PortCounters;

// Exports the packets and bytes of each link and named port since the process started.
class TrafficMetrics final : public StateMachine {
 public:
  // The references must outlive this object. `ports` is optional, and replaces the sampler's
  // counts.
  TrafficMetrics(const Timing& timing, const Sampler& sampler, const PacketSource& source,
                 std::shared_ptr<const PortCounters> ports, std::vector<std::string> router_names,
                 int64_t now_us);

  void set_router_names(std::vector<std::string> names) { router_names_ = std::move(names); }

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  // By the neighbor's or the port's name: what was received, and what was sent.
  using Totals = std::map<std::string, std::array<TrafficCount, 2>>;

  Totals sum_links() const;
  Totals sum_ports() const;
  void add_port_readings(Epoch epoch, Totals& totals) const;

  const Timing timing_;
  const Sampler& sampler_;
  const PacketSource& source_;
  const std::shared_ptr<const PortCounters> ports_;
  std::vector<std::string> router_names_;
  Epoch first_open_epoch_;
  Totals closed_port_totals_;  // The readings of `ports_` before first_open_epoch_.
  // A process may continue the counts of its predecessor's epoch.
  Totals initial_link_totals_;
  Totals initial_port_totals_;
};

}  // namespace flowstitch::router
