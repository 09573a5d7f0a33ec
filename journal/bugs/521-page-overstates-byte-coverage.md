# Bug 521: the page overstated a bill's byte coverage

- **Found by** the web tester (a model).
- **How it showed:** A green 100% where the command line stated 38.2%.
- **Cause:** The table and the chart's notes showed `partial_byte_coverage`, which omits unmeasured epochs.
- **Fix:** Both show `byte_coverage`.
- **Test:** `test_bill_shows_the_byte_coverage_of_its_whole_period`, in Chromium, with a response in which the two figures differ.
- **Cost:** None.
