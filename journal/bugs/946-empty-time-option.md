# Bug 946: an empty time option selected the default period, and a backtick hid a row

- **Found by** the connectors tester (a model).
- **How it showed:** `billing --from ""`, as from an unset variable, billed the default period. A customer whose name starts with three backticks was lost when its listing was registered again.
- **Cause:** An empty value stood for an absent option. The table reader skips code fences, but the writer did not quote them.
- **Fix:** An empty time option is refused, and a field with a backtick is quoted.
- **Test:** `test_empty_time_option_is_refused`, and a case of `CsvField.KeepsFormulasAsTextAndRoundTrips`.
- **Cost:** A script that passes an empty time must omit the option.
- **Without the fix:** The first test fails on release 0.5.0. The CSV case was not run without it.
