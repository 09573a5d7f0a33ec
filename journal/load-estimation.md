# Estimating load from router reports

## Rates instead of totals

A surge must be seen within about two reports, so the controller needs increments over one second.
Two designs were rejected on paper. A small HyperLogLog per context changes only a few times per
second late in an epoch, which gives increments with about 40% noise. And distinct flows per epoch do
not grow linearly: continued flows appear in the first seconds, so every epoch would start with a
surge. Routers therefore share one large sketch between all contexts, and report the flows that they
did not see in the preceding epoch separately. Those arrive at a steady rate.

## False surges

Each of these made flows in progress look new, and the first three were seen in runs or tests.

| Cause | Symptom | Change |
|---|---|---|
| A router restarts | The estimate rose by 38% in a unit test. | Counts above the expected rate first use up the number of flows in progress that the router cannot know. |
| A link fails late in an epoch | In `suvara.toml` the detour's forecast was 1.79 budgets, and two needless versions moved 12% of all flows. | The same allowance gave only 1.69. ECMP rehashing probably moves far more flows than the net change of load. Routers now recognize a flow on any context, and transit rates are scaled to the edge routers' totals. The next run showed no such spike. |
| A lagging router reports very short intervals (the presumed cause) | Forecasts of 25 to 40 budgets at 1,000 overloaded routers. | Intervals below half a report period are added to the next one. Not measured again at that scale. |
| The hash key changes | None; found by reading. | The allowance for a restart applies at the rotation. |

## When to replan

Solving at each link event was the first design. But a level plan stays complete and duplicate-free on
detours, and every move costs slots. A link event now yields a version with unchanged ranges unless the
evaluation finds a gap, an overlap or a table at risk; at 400 routers it is sent after about 0.1 s.

On rings a repair is needed, and in the first run each one moved up to 30% of all flows, twice for a
flap of 3 s. The end of a flap now returns to the plan from before it.

With all changes of this entry, a generator that keeps up and an exact conflict graph in the planner,
the worst epoch of `rings.toml` went from 7.60% to 2.27% missing. Their separate gains were not
measured. No epoch is more than 0.15 points below an offline plan for its true traffic. Five are above
it, because the offline plan maximizes the worst path first, whereas a re-solve in mid-epoch favours
the total: planned minimum coverage fell from 0.90 to as little as 0.73.

One weakness remains there. The traffic of the first 84 s is steady, yet it caused four versions in
the first 13 s and one more early in the second epoch, while continued flows were still being learned.
On rings the limiting tables are planned to be exactly full, so a small error in the estimate is a loss.
