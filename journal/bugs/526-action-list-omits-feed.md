# Bug 526: the action list omitted a stopped feed

- **Found by** the web page tester (a model).
- **How it showed:** "No node needs action now." stayed while the feed was stopped for 100 s.
- **Cause:** The list read only some fields of the status.
- **Fix:** It also names a silent feed, nodes that are behind or ahead, routers without the requested key, read errors, and a certificate that expires within 30 days.
- **Test:** `test_action_list_has_everything_that_status_reports`, which alters the status in the browser. Each failed with the earlier programs.
- **Cost:** None.
