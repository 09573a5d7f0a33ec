# Closing a billing period

## Problem

A late record, a backdated registration or new merge rules could change a bill after its invoice was sent.

## Options

| Option | Verdict |
|---|---|
| Forbid changes to the period's totals and registrations | A later release could still compute another percentile from them. |
| Save the computed bills in a registration object | Built. It needs no new kind of object, and has promise 2. |

The first version required only that the period had ended 15 epochs ago. A review of the documented limits showed that it would freeze a
bill while a cut-off router still held records. Refusing every period with a missing epoch would make the override routine, because a month
usually has one. A router that is still cut off lacks the period's last epoch, so only that epoch is checked.

## What remains

The five-minute intervals of a closed period are still computed from the current totals.
