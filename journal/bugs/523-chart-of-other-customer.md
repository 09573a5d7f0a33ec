# Bug 523: another customer's chart stayed under a search result

- **Found by** the web page tester (a model).
- **How it showed:** A name that was typed while the bills loaded did not change the chart.
- **Cause:** A loaded table selected a bill only if none was selected.
- **Fix:** It also does so if the selected one does not match the search.
- **Test:** `test_chart_belongs_to_a_customer_that_matches_the_search`. Each failed with the earlier programs.
- **Cost:** None.
