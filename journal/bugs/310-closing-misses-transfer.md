# A closed bill lacked a transfer that was confirmed meanwhile

Found by the billing tester (a model).

`billing close` computed the bills, and then appended them after whatever had been registered in the meantime.

The closing now commits only directly after a registry that gives every account the same addresses and ports in the period as the one that was billed.
Otherwise the bills are computed again. A registration that leaves the period alone causes no recomputation.

Tests: `RegistryLogTest.ClosesWithATransferThatWasConfirmedAfterTheBillsWereComputed` and `RegistryHistoryTest`. Both failed on the former code.

The original script passes with the fix.

**Cost:** A registration that changes the period during a closing makes it compute the bills again.
