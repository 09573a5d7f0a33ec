# Bug 17: a size limit can delete one of only two copies (open)

**Found by:** a model, from `history-check.md`.

**Trigger:** One replica is away for longer than another's size limit holds epochs, and the third then loses its disk
before the first has caught up. The objects of the deleted epochs are lost.

**Why it is open:** No fix was written. Retention deletes a prefix of the epochs, so it already deletes those with three
copies first. Keeping the rest would fill the disk of one of the two running replicas, and the shard would stop saving.
