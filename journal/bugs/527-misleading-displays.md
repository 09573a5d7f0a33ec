# Bug 527: eight misleading displays

- **Found by** the web page tester (a model).
- **How it showed:** A preset erased "Minimum distinct". Billing with only "To" had another period than the command. An edited list was reported as a dead collector. The traffic chart named no interval and averaged in the time before the deployment. Gaps had no packet count, intervals.csv mixed both bases, and a truncated `path` threw an error.
- **Cause:** Separate omissions. The page also resolved a bill's period by the rule for searches, so after the fix of bug 315 it had one epoch more than the command.
- **Fix:** Each is corrected. `/v1/billing` states its epochs in headers, so the page no longer derives them.
- **Test:** Six tests in `test_web_page.py`. The column of packet counts has none. Each failed with the earlier programs.
- **Changed test:** `test_billing_keeps_its_customer_and_one_period_for_all_requests` now lets the first request name the period, and requires all others to have the pinned epochs.
- **Not reproduced:** An old epoch as the latest for some seconds after a pause of 85 s was seen once. A collector's view is outdated until it has caught up, and the page shows its state as catching up.
- **Cost:** `/v1/billing` has additional response headers.
