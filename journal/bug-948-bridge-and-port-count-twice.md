# Bug 948: Packets counted twice if a bridge and its port were both captured

**Found by:** the reviewer of the capture fixes (a model). A bill had 70,000 of 50,000 bytes with a router of 0.5.0, and 53,040 of 40,800 for fragmented GRE with a new one.

**Cause, fix and tests:** This was a regression of the first fix of [417](bug-417-shaper-drops-lower-rows.md), whose page describes them. The reviewer's script passes with both kinds of router.
