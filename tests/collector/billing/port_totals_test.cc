#include <gtest/gtest.h>

#include "collector/billing/epoch_totals.h"

namespace flowstitch::collector {
namespace {

// Releases up to 0.6.0 wrote such totals.
TEST(PortTotalsTest, EqualKeysWithoutACheckFollowTheOrderOfRegistration) {
  pb::Registration registration;
  std::vector<RouterCounters> routers(1);
  for (const auto& [name, byte_count] : {std::pair("p27", 700), {"p1", 100}, {"p20", 300}}) {
    pb::CustomerAssignment& assignment = *registration.add_port_assignments();
    assignment.set_customer(name);
    assignment.set_resource(name);
    assignment.set_to_us(kOpenEndUs);
    routers[0].ports[name].ingress.bytes = byte_count;
  }
  const Registry registry(SharedBytes(registration.SerializeAsString()));
  AccountTable table(registry);
  table.set_time(1);
  ASSERT_EQ(table.get_key(0), table.get_key(2));
  pb::EpochTotals totals;
  add_port_totals(routers, table, Timing{}, totals);
  for (pb::PortTotals& port : *totals.mutable_ports()) port.clear_customer_check();
  TotalsReader reader(table);
  const auto list_byte_counts = [&] {
    reader.set_totals(&totals, 1);
    std::vector<uint64_t> counts;
    for (AccountId account = 0; account < 3; ++account) {
      const pb::PortTotals* port = reader.find_port_totals(account);
      counts.push_back(port == nullptr ? UINT64_MAX : port->outbound_bytes());
    }
    return counts;
  };
  EXPECT_EQ(list_byte_counts(), (std::vector<uint64_t>{700, 100, 300}));
  totals.mutable_ports()->RemoveLast();
  EXPECT_EQ(list_byte_counts(), (std::vector<uint64_t>{UINT64_MAX, 100, UINT64_MAX}));
}

}  // namespace
}  // namespace flowstitch::collector
