# A backdated registration emptied bills after collectors were replaced

Found by the billing tester (a model).

Empty collectors copied the totals of expired epochs, but not the expiry boundary. A row that was backdated into those epochs was accepted. It changed the
customer's key, and no flows remained from which to compute totals for the new key.

For the other shards the check already asked which epochs they really hold. It now does so for shard 0 too, with a quorum read. That also protects a
cluster that lost its boundary under an earlier release.

Test: `RegistrationRulesTest.RefusesBackdatingIntoDeletedFlowsWhoseExpiryIsUnknown`, which failed on the former code.

The original script passes with the fix.

**Cost:** A backdated registration needs one more quorum read on shard 0.
