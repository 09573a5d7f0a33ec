# Backdating to the oldest retained epoch dropped saved totals

Found by the billing tester (a model).

A change from the oldest served epoch on was accepted, and that epoch expired before its totals were recomputed.

Once a shard has an expiry boundary, a change to an existing customer must now leave a margin after it: 1% of the retained epochs, and at least four. That is 3.6 hours
of 15 days, and the share by which collectors extend their age limit. Totals are recomputed once per epoch, and among the old ones the oldest come first.

Test: `RegistrationRulesTest.RefusesBackdatingIntoFlowsThatAreAboutToExpire`, which failed on the former code.

Retention still does not wait for a recomputation. If a shard has no quorum for longer than the margin just after such a change, or its size limit
deletes more than the margin at once, the epochs count in `missing_epoch_count`.

The original script passes with the fix.

## If the flows are deleted first

A customer that only gained addresses now keeps the bytes of its former ones, and the epoch still counts as missing. The rest cannot be
recovered: totals hold one sum per customer, so the bytes of an added or removed prefix exist only in the deleted flows. Making retention
wait was not tried, because a size limit must delete for the collector to keep saving.

Test: `TotalsTest.KeepsTheBytesOfUnchangedAddressesIfFlowsExpireRightAfterBackdating`.

`KnownLimitsTest.ACustomerThatLostAnAddressKeepsItsBytesIfFlowsExpireAfterBackdating` shows the remainder as an expected failure.

**Cost:** The oldest 1% of the retained epochs cannot be backdated.

## Stating the doubt

The bytes of a customer that lost an address vanished from its bill. They are now its `unproven_bytes`, so the bill shows how much is at stake.
Billing them was rejected, because they may all belong to the lost address. The epoch stays out of the rate.

Test: `TotalsTest.BytesAreUnprovenIfFlowsExpireRightAfterTheirCustomerLostAnAddress`, which failed before.

**Cost:** None.
