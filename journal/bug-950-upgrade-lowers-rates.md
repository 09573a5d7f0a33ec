# Bug 950: an upgrade lowered the rates of totals that 0.5.0 saved

- **Found by** the billing fixes' tester (a model).
- **How it showed:** For one expired period, `billable_bps` fell from 34,133 to 8,533. It was a regression of the fix for bug 306, and was never released.
- **Cause:** An epoch with more than one object counted as idle time of a running router. Collectors copy the version into every epoch, so an outage has two objects.
- **Fix:** It needs more than two. By reading, an outage epoch that also holds a fence or a manifest of port counts still counts as idle.
- **Test:** A case in `totals_test.cc`, which was not run without the fix.
