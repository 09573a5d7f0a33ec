# Bug 967: One router's second recording lowered the rates of all prefixes

Found by reading (a model). It was a regression of the fix for [bug 18](18-two-recordings-double-rates.md), and was never released.
In a unit test, a customer whose flows only another router recorded had half of its rate.

**Cause.** The longest router's repeated time was added to the epoch for every customer.

**Fix.** Each record of a router that counted for longer than the epoch is scaled to the epoch's length. Totals save the rest per
account and direction, and rates omit it. A weighted time per account was rejected, because the two directions need different ones.

**Test.** `TotalsTest.ASecondRecordingLowersOnlyTheRateOfTheBytesOfItsRouter` failed before the fix.

**Cost:** One more scan and two more columns in the totals of such an epoch. Its interval's rate is below its bytes divided by `seconds`.
