# Bug 1184: a reroute or surge to prefixes without a history can count as a flood

- **Found by** a test of flood isolation (a model).
- **How it showed:** `flood_detection_benchmark` found false prefixes in 2 of 28 overloaded networks with 20 link changes and 8 threefold surges: six in one epoch, and one in two epochs. They had about 1% of an epoch's load, or less.
- **Cause:** In one, with budgets of 1,000, the new flows exceeded 16 budgets per epoch. In both, new flows had 1.2 packets in their first eighth of an epoch.
- **Still open:** A router cannot tell the first case from a flood with data. The prefix is shed first only in a full table, and the report names it.
- **Expected failure:** `FloodKnownBugTest.AVeryLargeRerouteOfOnePrefixIsNoFlood`.
