# Bug 935: recovery files accumulate (open)

Found by the tester of the capture fixes (a model), in one run without a control. With a full disk and no collectors, the tmpfs grew from 0.6 to 2.2 MiB
in 12 epochs. The fix of 106 keeps each epoch that is not spooled, without a limit. No fix was attempted, and no test shows it.
