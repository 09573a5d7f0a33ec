# Bug 607: an older copy of etcd returned to a replaced hash key

**Found.** The history tester (a model) restored etcd from between two rotations. The leader rotated from key 3 back to key 2.

**Cause.** The request stays in etcd, and the leader followed any id that differed from the current one.

**Fix.** Key ids only rise. The leader ignores a lower request, and `rotate-key --key-id` refuses one.

**Test.** `OlderEtcdDoesNotReturnToAReplacedKey` in `tests/controller/node/restore_test.cc`.

**Cost and limits.** `--key-id` can no longer return to an earlier key.
