# Bug 934: stacked interfaces double a link load (open)

Found by the tester of the capture fixes (a model), in one run without a control. With a macvlan and its parent both mapped to the neighbor,
100 packets gave a load of 200. 0.5.0 gave 100, so this is a regression of the fix of 405.

`RecordResolver::add_record` counts every departure record, also the second one of a packet. No fix was attempted, and no test shows it.
