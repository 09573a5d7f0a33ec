#include "controller/node/endpoint_directory.h"

#include <gtest/gtest.h>

namespace flowstitch::controller {
namespace {

TEST(EndpointDirectoryTest, ListsRaisedTtlsOnlyWhileTheRouterReportsThem) {
  for (const bool has_translation : {false, true}) {
    EndpointDirectory directory({});
    for (const bool raises_ttls : {true, false}) {
      TranslatedPrefixes prefixes;
      if (has_translation) prefixes.add_translation({}, {.src_addr = {192, 0, 2, 1}});
      prefixes.set_raises_ttls(raises_ttls);
      pb::RouterReport report;
      pb::TunnelEndpointList& reported = *report.mutable_tunnel_endpoints();
      if (!prefixes.is_empty()) *reported.add_translators() = prefixes.encode_prefixes(1);
      const pb::Assignment answer =
          directory.handle_report(0, 1, report).value_or(pb::Assignment());
      ASSERT_EQ(answer.tunnel_endpoints().translators_size(), 1);
      EXPECT_EQ(answer.tunnel_endpoints().translators(0).raises_ttls(), raises_ttls);
      EXPECT_EQ(answer.tunnel_endpoints().translators(0).prefixes_size(), has_translation ? 1 : 0);
    }
  }
}

}  // namespace
}  // namespace flowstitch::controller
