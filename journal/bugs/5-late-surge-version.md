# Bug 5: The version that answers a surge could be 6 s late

**Found by:** the [release comparison](../release-comparison.md), in one of six runs at 400 routers.

**Reproduced** with `suvara.toml` at three times its speed, two runs at a time on 32 cores, and a build that logged every search. The oracle checked one flow in ten.
The surge's epoch usually missed 9,000 to 55,000 flows, and 94,000 and 107,000 in the two worst logged runs. In the worst, no version moved ranges for six seconds.

**Cause.** The controller did search, eight times. But a pattern plan was in force, under which a repair uses only the slice search, and that moved at most 3% of the flows
in each stage. The pattern plan dated from an overflow in the first seconds of the run. At both boundaries since then, a lossless level plan was available, but it saved less than the
tenth of the cost that a lossless plan must save. The good runs had returned to a level plan, and moved 15% to 42% of the flows within 0.7 s.

**Fix.** At a boundary decision, a lossless level plan always replaces a pattern plan, unless it adds a gap.

**Result.** Eight runs with the fix missed 9,000 to 57,000 flows. Of 35 runs without it, seven missed over 65,000. The sample is too small to prove the gain, and two of those seven had a level plan in force.

**Test.** `Replanner.ReturnsToALosslessLevelPlanAtTheBoundary`, which failed without the fix.

**Cost:** One more version after an epoch that needed a pattern plan. It moves ranges at the boundary, where that causes few extra records.

**Limit.** A second surge in the same epoch as one that needed a pattern plan still gets only the slice search. A level plan would move about 60% of the flows then,
which by the costs of the logged moves loses more than it saves. That was not tried.

**Wrong guesses.** With 8 routers, five surges got a version within 0.6 s. A reading of the code suggested that a search that ran out of time counted as converged and
was not repeated. The logs refute that.
