# Closing more than 64 MiB of bills

Found by the billing, storage and review testers (models).

`billing close` for 180,000 customers wrote one object of 75 MB. No message between replicas could carry it, so the
collector exited, and did so again at every start. The client failed over and did the same to a second one.

Bills above 16 MiB are now saved as parts, and the log entry lists their hashes. The parts have no effect until the entry is
saved, so a closing stays atomic. Smaller bills stay inside the entry, where release 0.5.0 can read them. A registration whose changes exceed
48 MiB is refused before anything is written; only `--replace` of about a million prefixes reaches that. The store's own limit is a separate fix.

Test: `RegistryLogTest.StoresBillsAboveTheMessageLimitInParts`. It uses the new class, so it was not run on the former code.

Cost: the parts of a failed closing are never deleted, and reading large bills reads all parts.

The original scripts pass with the fix.
