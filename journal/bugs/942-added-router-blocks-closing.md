# Bug 942: Closing refused a period in which a router was added

Found by the operator tester (a model). It is a regression of the first fix of [bug 302](302-close-with-undelivered-records.md).

**Cause.** A downtime needed an earlier manifest, which a new router lacks between `init --update` and its start.

**Fix.** The epochs before a router's first retained manifest are accepted once it has finished its uploads.

**Test.** `StoppedRouterClosingTest.AcceptsTheEpochsBeforeARoutersFirstRetainedManifest`.

**Cost:** None.
