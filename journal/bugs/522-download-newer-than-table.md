# Bug 522: a bill's download and chart were newer than its table

- **Found by** the web page tester (a model).
- **How it showed:** After late records, the table showed 3.56 Mbit/s and the file 5.23.
- **Cause:** They are separate requests for a period that can still change.
- **Fix:** After each of them, the page requests the bills again. If they differ from the table, it reloads the table and discards the response.
- **Test:** `test_download_of_a_changed_bill_updates_the_table_instead` and `test_chart_of_a_changed_bill_updates_the_table`, which alter the responses in the browser. Each failed with the earlier programs.
- **Cost:** One more billing request per chart and download.
