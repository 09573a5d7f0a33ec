# Bug 603: a restored leader stayed below the routers' version

**Found.** The operations tester (a model) restored the shard from before a key rotation and emptied etcd. A restarted router recorded under the restored version and key, and the others under the later ones.

**Cause.** A greater version counted as an acknowledgement and caused no new version. The next version took its key from the restored one.

**Fix.** Routers report their key schedule. If one has a greater version or key id, the leader publishes a version above it at once, with the latest schedule. It no longer assumes that such a router holds its oldest version.

**Test.** The `OlderShard` cases in `tests/controller/node/restore_test.cc`.

**Cost and limits.** One more field in `RouterReport`. Routers of release 0.5.0 do not send it, so their key is not recovered.

**Reused numbers.** A restored leader cannot know a version that only cut-off routers hold, and may reuse its number. Routers now report their newest version's cutover time, and a difference causes a new version as soon as one returns. `ControllerRestoreTest.RouterWithAnotherVersionOfTheSameNumberGetsANewOne` failed before that. Coverage is right meanwhile, because manifests list the ranges themselves.
