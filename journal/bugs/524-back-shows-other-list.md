# Bug 524: Back showed another list's result

- **Found by** the web page tester (a model).
- **How it showed:** With two files named blocklist.txt, Back showed the result of the second.
- **Cause:** The history told files apart by name.
- **Fix:** Each submitted file gets a random key in the state.
- **Test:** `test_back_tells_lists_of_one_name_apart`. Each failed with the earlier programs.
- **Cost:** None.
