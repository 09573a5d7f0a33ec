# Bug 28: Short leader terms keep a router fenced (open)

**Found by:** an earlier known issue, reproduced by the history tester (a model). A returned router was still fenced
after nine epochs with controller restarts.

**Cause:** Each new leader assumes that its predecessor has just renewed the fence for two epochs.

**Failed attempt:** Collectors reported each router's last saved fence, and an adopted fence ended one epoch after it.
A model test that partitioned the leader once per epoch still failed. The probable reason is that a former leader
uploads its queued renewals after the partition. Such a late fence could then refuse a router that owns ranges again,
so the change was withdrawn. A fix should commit the end of a fence in a version.
