# Bug 983: Closing told the operator to wait for a retired router

Found by reading (a model), and confirmed by a unit test.

**Cause.** A router that stops without a drain keeps its last epoch in its spool. Refusing to close is right, also after its retirement: those
records exist, and a closed bill cannot get them. But the error only said to wait, and a retired router never returns by itself.

**Fix.** The error names the router as retired, and says how to get its spool. `--allow-incomplete` remains the way to give those records up.

**Test.** `StoppedRouterClosingTest.NamesTheRemedyForARouterThatWasRetiredWithoutADrain` failed before the fix.

The reviewer of the billing fixes (a model) showed that the error also blamed a router that was retired as documented, and did not suggest retiring a drained one. Both
are corrected (`DoesNotBlameARouterThatWasDrainedAndRetired`, not run without that change).

**Cost:** None.
