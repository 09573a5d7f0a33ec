# Bug 315: Adjacent bills shared their boundary epoch

Found by the answers tester (a model). The bills of two adjacent periods added up to more than the true bytes if the
boundary lay inside an epoch.

**Cause.** Bills used the rule of searches, which selects every epoch that overlaps the period.

**Fix.** A billing period has the epochs that start in it, as months and registrations already did.

**Tests.** `TotalsTest.AdjacentPeriodsShareNoEpoch` failed before the fix.

The tester of the billing fixes (a model) showed that this reopened a period which 0.5.0 had closed with a `--from` inside
an epoch. Those options select the closed period again: `APeriodThatAnEarlierReleaseClosedFromInsideAnEpochStaysClosed`,
which failed without that change.

**Cost and limits.** A bill whose `--to` lies in the open epoch gains that epoch once it has ended.

The original script passes with the fix.
