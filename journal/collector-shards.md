# Scaling with collector shards

The target was 3.5 times one shard's throughput on four shards, at one core per replica. We measured
2.2 times. The command is `bench/collector/shards/run`; ratios are of medians of three runs on a 32-core VM.

| Storage | Until saved | Until merged | Per CPU second of the busiest replica |
|---|--:|--:|--:|
| One ext4 disk for all 12 replicas | 1.3 | 1.9 | 2.6 |
| tmpfs | 1.9 | 2.2 | 2.6 |

On the disk, two and four shards both save about 29 million records per second, so the shared disk is
one limit. We expected tmpfs to give nearly 4, because shards exchange nothing, and were wrong. With a
quarter of the records, the busiest replica still used 38% of the CPU time (1.3 s against 3.3 s).

We have not found the cause, and have tried no change to the code. The candidates are:

- Fixed costs. A four-shard run lasts 1.6 s and includes 384 TLS handshakes.
- Page allocation, which all 12 replicas do in one VM's kernel at once. It already dominated the
  writer thread in the profile in collector-replication.md.
- Virtual CPUs that share physical cores, which matters with 12 busy replicas and not with 3.

A longer run (`--rounds 32`) would isolate the first, and one host per replica the other two.

One shard at one core per replica saves and merges 9 million records per second, against 2.5 million
for 1,000 full tables per minute. Shards are therefore needed for disk capacity before throughput.

## After the faster merge

With the rewritten merge, the same load on tmpfs gave 11.4 million records per second on one shard and 30 to 33 on
four: 2.6 to 2.9 times. We expected a load that grows with the shard count to remove the fixed costs and raise the
ratio. It lowered it to between 1.5 and 2.5, which points to the shared kernel and memory.
[multiple-machines.md](multiple-machines.md) has the run with one host per replica.

## Adding a shard

Merge reads an epoch's predecessor, to remove packets that two routers counted on different sides of the boundary. A
new shard lacks the predecessor of its first epoch. Writers therefore send it every object of that epoch, and it stores
them without serving them. With the original hash, flows would also move between the existing shards, and each of
those would need the others' records. A second hash moves flows only to the new shard.

We considered letting the controller activate the shard once all routers know it, as it does for a hash key. A cut-off router would then
hold back the addition. The first epoch is in the configuration instead. The price is that a router which was not
restarted in time loses its epochs, so `status` names such routers beforehand.
