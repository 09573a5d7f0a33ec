# Bug 225: changing `edge` or replacing a router altered final reports

The configuration tester (a model) found it. It has the cause, the fix and the tests of [bug 212](212-updates-rewrite-reports.md).

**Cost:** That of bug 212.
