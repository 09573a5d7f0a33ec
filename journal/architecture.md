# Choices that shape all modules

These were made before any code ran, by argument. None of the alternatives was built.

| Problem | Chosen | Rejected, and why |
|---|---|---|
| A report needs to know that a router's batches are saved in every shard | The router sends its manifest only after its batches are saved, to all shards. Any replica can then compute the whole report. It costs one more round trip and fsync. | Asking the other shards for each report: a second quorum protocol on the deadline's path. |
| Routing history must be provably complete | The feed uploads one self-contained object per epoch, with the interval that it observed. | Numbered events and heartbeats in the store: several objects per second, and an epoch would depend on all earlier ones, against retention. |
| Retained bytes | Batches are the only copy; merge stores an overlay. | Storing merged rows beside raw records doubles the size. |
| Replay for 400 routers on two cores | One generator writes headers into a shared-memory ring per router. | Each router generating its own traffic repeats the work at every hop, and puts the scenario into the router. |
| Partitions in the testbed without root | A flag file that the node's transport reads. | A TCP relay cannot delay single messages inside TLS, and copies every byte twice. |
| A restarted replica cannot tell an old disk from a current one | It always catches up from both peers. | Trusting a clean-shutdown marker: a restored backup has one too. |
| An upload that gets no answer | The writer sends a probe of about 40 bytes, and resends only if the replica says that the object is missing. | Resending the batch: at the epoch's end, 400 routers would multiply the load on a replica that is merely slow. |

The first run of `small-steady.toml` through all processes missed no flow and no byte.
