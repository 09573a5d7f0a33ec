# Bug 1580: with standby, repairs ignored the worst path

- **Found by** the comparison with release 0.6.0.
- **How it showed:** The worst steady path of a tight hierarchy had 0.24 to 0.51 instead of 0.46 to 0.76, and that of rings and dense networks about 0.05.
- **Cause:** A context without a load counted as holding no slice, so any path without traffic fixed the assessed minimum at 0.
- **Fix:** Such a context holds every slice. A level plan that loses by its worst path no longer ends the search ([figures](../repairs-and-the-worst-path.md)).
- **Tests:** `StandbyRepair.APathWithoutTrafficDoesNotHideTheWorstPath` and `SearchesSlicesIfALevelPlanFitsButLowersTheWorstPath`. Each failed without its change.

**Cost:** Tight rings and dense networks miss 1 to 6 points more flows, which is still fewer than with 0.6.0.
