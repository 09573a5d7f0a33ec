# Bug 901: A corrected registration left a bill short, and closing froze it

Found by a tester of the billing answers (a model). A backdated registration was corrected while the replicas still
recomputed its totals. The next bill lacked 5 of 12 retained epochs, and `billing close` saved it.

**Cause.** A background update read the registry once, and the saved totals later. It took totals of a newer registry
for outdated ones and replaced them. A request read the totals after its own update without examining them again.

**Fix.** Every update pins the totals before it reads the registry. A request repeats its update on a newly pinned day
until a pass writes nothing, and returns exactly the totals which that pass examined. The cache of headers no longer
stores later totals under an earlier digest; that was found by reading, and has no test.

**Tests.** `TotalsTest.RecomputesTotalsThatAnOutdatedWriterReplacesDuringTheRequest` failed before the fix. No test
covers the order of the reads.

**Cost and limits.** A request that writes totals makes another pass over that day, and a background update reads the
registry twice. An outdated writer can still win against a concurrent one until the next update or request.

Both original scripts pass with the fix.
