# Bug 950: an upgrade lowered the rates of totals that 0.5.0 saved

- **Found by** the billing fixes' tester (a model).
- **How it showed:** For one expired period, `billable_bps` fell from 34,133 to 8,533. It was a regression of the fix for bug 306, and was never released.
- **Cause:** An epoch with more than one object counted as idle time of a running router. Collectors copy the version into every epoch, so an outage has two objects.
- **First fix:** It needed more than two. An outage epoch with fences or manifests of port counts still counted as idle.
- **Fix:** The guess is removed, so these totals have the rates that 0.5.0 gave them. That reopens a case of [bug 306](306-idle-epochs-omitted-from-rate.md).
- **Test:** `TotalsTest.RateOmitsAnOutageWithFencesWhoseTotalsAnEarlierReleaseSaved`. It and the first fix's test failed with the original rule restored.

**Cost:** None besides that case.
