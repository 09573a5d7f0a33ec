// Expected failures: bills whose inputs no longer exist. docs/known-issues.md lists them.
#include <gtest/gtest-spi.h>

#include <string>

#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

// Customer a has a bill of 200 bytes for the first epoch.
class KnownLimitsTest : public BillingTest {
 protected:
  KnownLimitsTest() {
    register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
    add_flows(0, 100);
    now_us_ = kTiming.get_end_us(kFirstEpoch + 1);
    send_request({"GET", "/v1/billing", period_});
  }

  std::string read_outbound_bytes() { return read_columns({"outbound_bytes"}, period_); }

  Parameters period_{{"epoch", std::to_string(kFirstEpoch)}, {"customer", "a"}};
};

TEST_F(KnownLimitsTest, ACustomerThatLostAnAddressKeepsItsBytesIfFlowsExpireAfterBackdating) {
  register_table("customer,prefix,from\nb,10.9.0.0/16,2027-01-01\n");
  delete_epochs(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_outbound_bytes(), "200\n"), "read_outbound_bytes");
}

}  // namespace
}  // namespace flowstitch::collector
