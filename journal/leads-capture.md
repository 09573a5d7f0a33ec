# Leads in live capture

A reviewer (a model) found these by reading. All three were confirmed.

| Lead | Result | Test, which failed before the fix |
|---|---|---|
| Tunnel sockets beyond 1,024 are omitted, so their tunnels count twice | Further sockets share one for all ports of their address and protocol. | `SecondKeysTest.CountsNoOuterHeaderOfASocketBeyondTheLimit` |
| MPLS behind a dropping shaper counts twice | Fixed with [bug 979](bugs/979-dropped-copy-counts-twice.md). | `LiveEvidence.ADroppedSegmentWithLabelsMarksNoOtherPacketOfItsSize`, on Debian's kernel |
| A removed tun interface keeps making the router's servers unproven | The monitor forgets it, and a removed tunnel's port, after 10 s. Peers that it has found by then stay. | `LiveTunnel.ForgetsARemovedTunnelInterfaceOnceItsPacketsAreRead` |

**Cost:** Beyond 1,024 sockets, traffic that the router masquerades to the further peers' prefixes is unproven on all ports of the tunnel's protocol. A `local` route can give a router any number of
addresses, so 8,192 sockets are a final limit, which takes over 7,000 pairs of a local address and a protocol (`TranslatedPrefixesTest.LimitsTheSocketsOfALocalRoute`).
