# Bug 508: no templates after the exporter's clock stepped back

- **Found by** the clients tester (a model).
- **How it showed:** A receiver that restarted after a step of 10 minutes decoded none of about 1,800 records.
- **Cause:** The template timer used the wall clock.
- **Fix:** It uses `CLOCK_MONOTONIC`.
- **Test:** `test_export_repeats_its_templates_while_its_clock_stands_still`.
- **Cost:** None.
