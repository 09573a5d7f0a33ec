# Bug 10: a small loss on a link gives no gap

A review of the documents (by a model) found it. It is open, and is what remains of [bug 406](bug-406-own-traffic-hides-link-loss.md), whose file has the
cause, the argument that per-epoch counters cannot show it, and the test.
