# Bug 525: a shared link's period moved to now

- **Found by** the web page tester (a model).
- **How it showed:** Refining the second link in a tab searched the last five minutes. Update did the same for a link that needed a list, and billing links were never pinned.
- **Cause:** A set of epoch ranges for the whole tab took a linked range for its own after its first use.
- **Fix:** The history entry records which epochs the tab chose. Update and Search share one rule, and the billing view pins its epochs too.
- **Test:** `test_second_link_and_update_keep_the_linked_epochs` and `test_link_to_a_relative_period_has_the_same_bills`. Each failed with the earlier programs.
- **Cost:** None.
