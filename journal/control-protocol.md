# The control protocol

These choices were made by reasoning about failures, before any measurement. The tests in
`tests/controller/` and `tests/cluster/test_controller.py` exercise them.

## Ordering assignments

Messages to routers arrive late and out of order, from a leader, a deposed leader or a collector.
The first idea was to order them by (term, sequence). A collector's answer has no place in that order.
Instead a router's state is the pair (oldest, newest) version, and each message raises both to their
maximum. Because releases are committed in etcd as versions are, everything that anyone can send is a
true fact, and no sender needs to be distrusted.

A restart is the exception: a message queued for the former process may name released versions. Each
assignment therefore names the router's incarnation, and a leader names a new one only after a
leadership check that began after the first report of that incarnation.

## Release and timeouts

A list of affected routers per version, with a special rule for timeouts, gets complicated as soon as
versions overlap. One invariant replaces it: every router holds the oldest unreleased version. A
version can become the oldest when each router has acknowledged it, or has the same ranges in it as in
a version that it holds. A timeout then needs no rule of its own. The next plan starts from the oldest
version and freezes the silent routers, and so it is releasable without them. A new leader needs only
the unreleased versions and the next reports.

## Unknown outcomes in etcd

A commit that times out may still be applied later, even after the release that deletes it. Retrying
on another member, or a sequence key compared in every transaction, were the options. Ending the term
is simpler than both: the next campaign revokes the lease, which disables the delayed write, and
reads what happened.

## Fences

A permanent fence with a later "unfence" object needs two writes in all. But if no leader exists when
the router returns, collectors refuse its records for ever. One object per fenced epoch, renewed two
epochs ahead, fails in the other direction: it lapses, and merge removes the duplicates. It also needs
no parsing and expires with retention.

## Keeping the current version

Storing versions outside retention would keep 40 kB per link event for ever. A leader that saves the
current version again fails exactly when it is needed, with no leader. The collectors now copy it into
each epoch themselves. The same copies let a leader continue after etcd has lost its data; without
them it would have reused version numbers and gone back to the first hash key.

One mistake here showed in the first run on rings: a version that is released in the first half of an
epoch is never copied into it, so the API did not list a version that records named. The list now
reads the preceding epoch too.
