# Bug 26: a merge can exceed a collector's memory limit (open)

**Found by:** a model, from `soak.md`. No kill was observed.

**Trigger:** A control group that is too small for the merge of one epoch.

**State:** Pending uploads and retained free memory are each limited to an eighth of the memory; docs/collector.md wrongly
said otherwise for the uploads. Merges run one at a time, but their buffers grow with the epoch. No fix was attempted, and
no test shows the bug.
