# Audits

## Release 0.1.0

journal/history-check.md has the evidence for each promise to clients, and journal/simulation.md the
simulation's findings.

| Check | Result |
|---|---|
| Minimal Debian 12 root file system, ordinary user with sudo, no other files | `scripts/package` installed its packages and built. `scripts/demo` took 23 to 27 s on two cores. The installed package ran `generate` and `testbed` outside the checkout. |
| 13 invalid invocations: missing, binary and endless files, and wrong options | Each gave status 2 and named the cause. |
| 30 random fault scenarios at `2020c73` | No violation by the oracle or the independent checker. In nine, a report understated coverage by more than 1% beyond the down routers' records; the most was 19%. |
| cpp-httplib 0.11 | It buffers request headers without limit before the token is checked. The API now cuts a connection at 64 KiB. The optional metrics listener has no such limit. |
| Retention with several shards | A query could lack a deleted shard's flows and claim full coverage. Fixed for queries and billing. |
| ASan and UBSan | All unit and simulation tests pass. |
| TSan, on a cluster with faults and in the query and billing tests | One report, on a static object inside the uninstrumented cpp-httplib library. It is probably that object's one-time initialization, whose guard TSan cannot see. |
| TSan, unit tests of the threaded modules | `net`, `api`, `merge`, `coverage` and `billing` pass. `query` was stopped unfinished after 100 s. |
| clang-tidy 14 | It cannot parse GCC 12's ranges library, so CI uses version 16. |

### Not done then

- The systemd units never ran under systemd. The procedures of docs/deployment.md ran as plain processes,
  and the rolling upgrade restarted the same build.
- The code was not read against the documentation of OpenSSL, eBPF and IPFIX line by line. IPFIX was
  checked against nfcapd, and etcd against a real cluster.
- The nine understatements were not examined one by one. Coverage takes the least value over the epoch,
  which is loose when ranges move away from a table that has overflowed.

## Release 0.2.0

[library-audit.md](library-audit.md) has the reading against library documentation,
[design-review.md](design-review.md) the design review, and [understatement.md](understatement.md) the understatements.

| Check | Result |
|---|---|
| 100,000 simulation seeds | All passed, before the three fixes below. |
| ASan and UBSan | The new scalar parser read four bytes beyond a capture that ends with its IPv4 header. Fixed. |
| History check, upgrade from 0.1.0 | Equal revisions had different rows, and bills were not recomputed. The rules' version is now part of both. A collector that still runs 0.1.0 serves the new bills beside its old rows. |
| History check, skewed clocks | A published report became 404 on another replica. Requests now wait out the clock error. |
| History check, retention | The oldest epoch's counters rise when its predecessor is deleted. Not fixed. Keeping one more epoch than answers show would fix it. |

The history check found the last three only with a path delay of 150 ms. The testbed's default of 0 turns off the
merge rule for mixed routes, and halves the missing bytes of `small-churn.toml` (0.047% against 0.112%).

TSan and the clean root file system were not repeated, and the Suvara-scale history check preceded the fixes.

## Release 0.3.0

[history-check.md](history-check.md) has the 19 runs of the history check, and [operator-trials.md](operator-trials.md)
the trials of the units, alerts and export. The checks below ran on `f8f28fb`, or later.

| Check | Result |
|---|---|
| Retention | An epoch is now served only while its predecessor is retained. The first version still protected two epochs, so the shortest retention saved no billing totals; review caught it. |
| 100,000 simulation seeds | All passed. |
| 30 random fault scenarios | No violation by the oracle or the independent checker. Eleven [understate](understatement.md). |
| TSan, unit tests of the eight threaded modules | No report. |
| TSan, a cluster with faults | Two kinds of report, both in uninstrumented libraries. One is cpp-httplib's static object, as before. The other matches OpenSSL's cache of certificate extensions, which its source guards with an acquire load that TSan cannot see. |
| Minimal Debian 12 root file system, ordinary user with sudo | `scripts/demo` took 27 s after the build. Four browser tests failed, because Chromium had no sandbox without user namespaces. They pass with `chromium-sandbox`, now a test package. |
| Missing, binary, empty and 5 GB files for 15 command arguments | Each gave status 2 and named the cause. |
| 56 resaved forms of a links file | No harmless form changed the result. |
| Timing against 0.2.0 | An address search takes 1 to 5 CPU ms more, of about 32. Its profile is flat, and the cause was not found. |
