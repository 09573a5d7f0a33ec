# Bug 937: A port's bill lacked what the customer sent to a VRRP address

**Found by:** a tester of live capture (a model). With the gateway on a macvlan of the port's interface, 200,000 forwarded bytes
gave a bill of 0 at coverage 1.

**Cause:** The ingress filter skipped each frame for another link address than the interface's own. It had counted the frame
as seen, so the comparison with the driver found nothing.

**Fix:** One rule for both directions, which fixes [bug 409](409-macvlan-bills-parent.md) too. The parent's hooks look up a
frame's local link address among its macvlans. A macvlan with another port or a neighboring router is excluded. Any other
counts for the parent's port, at the parent only. A macvlan that appears or changes gives a gap since the last check.

**Test:** `PortAttribution.AMacvlan*`. They fail with the fix disabled. The original script passes.

**Cost and limits:** A frame on a port with macvlans takes one more map lookup, which was not measured. The programs changed, so
the pinned counters have format version 2. A process takes over the counts of version 1 and replaces the programs without a
gap. A macvlan that is created and deleted during one outage of the process is not noticed by its parent's port.
