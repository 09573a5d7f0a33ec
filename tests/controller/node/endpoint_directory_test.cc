#include "controller/node/endpoint_directory.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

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

TEST(EndpointDirectoryTest, KeepsEveryTunnelSocketButOnlyTheLatestConnections) {
  const auto make_inbound_key = [](uint16_t remote_port, uint16_t local_port) {
    return FlowKey{.src_addr = {198, 51, 100, 1},
                   .dst_addr = {192, 0, 2, 1},
                   .src_port = remote_port,
                   .dst_port = local_port,
                   .protocol = IPPROTO_TCP};
  };
  EndpointDirectory directory({});
  TranslatedPrefixes listed;
  for (const FlowKey& key :
       {make_inbound_key(0, 1194), make_inbound_key(443, 40000), make_inbound_key(443, 40001)}) {
    TranslatedPrefixes prefixes;
    prefixes.add_tunnel_peer(key);
    pb::RouterReport report;
    *report.mutable_tunnel_endpoints()->add_translators() = prefixes.encode_prefixes(1);
    const pb::Assignment answer = directory.handle_report(0, 1, report).value_or(pb::Assignment());
    ASSERT_EQ(answer.tunnel_endpoints().translators_size(), 1);
    listed = {};
    listed.add_prefixes(answer.tunnel_endpoints().translators(0));
  }
  EXPECT_TRUE(listed.matches_tunnel_key(make_inbound_key(2000, 1194)));
  EXPECT_FALSE(listed.matches_tunnel_key(make_inbound_key(443, 40000)));
  EXPECT_TRUE(listed.matches_tunnel_key(make_inbound_key(443, 40001)));
}

}  // namespace
}  // namespace flowstitch::controller
