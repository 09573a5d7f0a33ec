# Bug 1004: A copied link lost its period in the billing and traffic views

Found by the client tester (a model). After Search, Billing and Update, a billing link showed the search's five minutes. A traffic link moved to now.

**Cause.** A link can pin different epochs for each view, and each view overwrote the shared period with its own. The traffic view pinned nothing.

**Fix.** The first linked view's epochs become the period of all views. The traffic view pins its epochs like the others.

**Tests.** `test_link_with_two_periods_keeps_that_of_its_view` and `test_link_to_a_relative_period_has_the_same_traffic`. Both fail without the fix.

**Cost:** The reader of a billing link searches the bills' period, and not the sender's last search period.
