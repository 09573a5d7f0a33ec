# Checking the listed routes against the traffic

## Problem

A feed inside one of several OSPF areas gave "routes complete" with 7 of 29 paths, and 919 of 2,000 flows named ingress routers that
did not include the true one. Static routes and an overload bit that the source omits have the same effect. The feed cannot know of
any of these, but every manifest counts the packets of each context.

[Bug 213](bugs/213-cut-off-feed-claims-complete.md) rejected such a check, because scrubbers and traffic engineering use unlisted
contexts all the time. So the check needs a share, and a way to count it that does not depend on the length of paths.

## What is counted

| Option | Result |
|---|---|
| Packets on unlisted contexts, over the packets of all contexts | Rejected on paper. A static route with one unlisted context on a path of five routers shows a fifth of its share. |
| The same, over the packets that entered | Rejected on paper. A detour counts once for each of its hops. |
| The share at each router | Rejected on paper. A small router that is the waypoint of a large pair has mostly detours. |
| Departures: unlisted contexts whose incoming link is listed, over the packets that entered | Chosen |

Departures measured in the testbed, as the least and greatest of four epochs with three link changes:

| Family, routers, flows | Detours | Departures |
|---|--:|--:|
| rings, 16, 4,000 | 2% | 0.5% to 1.2% |
| hierarchy, 16, 4,000 | 2% | 1.0% to 2.1% |
| hierarchy, 60, 60,000 | 2% | 2.0% to 3.5% |
| hierarchy, 60, 60,000 | 5% | 4.8% to 7.1% |
| mesh, 60, 60,000 | 5% | 3.0% to 5.7% |
| rings, 60, 60,000 | 5% | 1.5% to 4.6% |
| dense, 60, 60,000 | 5% | 1.4% to 2.2% |

The limit is 10%. That would hide one unknown area among thirty, so there is a second rule: a router that sends most of its packets over
links that are up in no state. Detours follow the IGP's links, so they never meet it.

Wrong guess: I took 10% for more than any test diverts. Half of the simulation's seeds send 20% of the flows through a waypoint and let 20%
re-enter, and its convergence check allowed no gap. The report is right there, so `is_feed_complete` lets checkers keep demanding a complete
feed and every shortest path.

At 1,000 routers and 40 states, the report took 4.8 s of CPU with the check and 4.3 s without it (one run each, on a loaded machine).

The check cannot see a wrong path that consists of listed contexts.

## Ingress routers

An empty field would be right but useless. A query instead follows the contexts that carried packets backward, which gives a superset
of the true ingress routers whatever the routes were. That needs all manifests of the epoch, so a query does it only where the report has
not already found agreement.
