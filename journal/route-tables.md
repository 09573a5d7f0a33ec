# Route tables

Release 0.6.0 knew only the origin AS, from a file that each query sent to every shard. It had no time, and no path or communities.

## Where the tables live

| Option | Verdict |
|---|---|
| In the epoch of the import, on every shard | Retention would delete a table while later flows need it, so it would need carrying forward. An added shard, or one that is down, lacks it. It changes epoch digests, and with them merges and bills. |
| In the day partitions | Billing takes the first such partition for its first billed day, and a dump can be backdated. |
| **In the permanent partition of shard 0** | Every query needs shard 0 anyway. Other shards hold no state: they fetch contents by hash. The caller passes the catalog's revision, so all shards use the same tables. |

The price is that nothing is deleted, because replicas agree on growing sets. So a table is stored as the changes from the last import, and whole again once the changes outweigh it.

| Data | Size |
|---|---|
| RIPE RIS dumps of 2010 from bgpdump's test data, 310,000 to 323,000 prefixes | 2.7 to 3.3 bytes per route |
| A million generated routes with scattered prefixes | 7.7 MB |
| 42 of those that differ by 2% | 30 MB instead of 322 MB, so 1.6 GB a year at six dumps a day |

The 2% is an assumption: no consecutive real dumps were at hand. Chunks by content were not built, because 2% of scattered changes touch every chunk.

## One structure for a period

42 loaded tables would take gigabytes. `RouteHistory` maps an address to the longest prefix of any table. That prefix has one route, or a short list by version, and a withdrawn one falls back to its parent. Runs mix epochs in one block, which costs nothing extra this way. `AsTable` uses the same `AddressMap`.

Groups must mean the same on all shards, although their caches hold different sets of tables. So a prefix, a path or a set of communities is a 64-bit hash of its text, and only the printing collector turns it back. Two of a million paths collide with a probability of 3 in 100 million. A test such as `path-as` becomes a set of hashes before the scan.

## Reading dumps

bgpdump 1.6.2 names no offset, and exits with status 0 after a truncated file. Its source shows that it reads past short records as zeros, copies a prefix of any stated length, and aborts on an unknown peer. So the importer checks the records' lengths itself, gives bgpdump 2 MiB at a time on up to eight cores, counts the printed routes, and bisects a chunk that fails. Of 300 dumps with one or two random bytes changed, 124 were refused, each with an offset, and the others were still well-formed.

bgpdump prints a missing local preference as 0, which would rank a plain external route below a graceful shutdown. The length check therefore notes whether the attribute is present.

An import of a million routes takes 8.4 s on a machine with a load of 60. Of the client's 20 CPU s, 13 are bgpdump's.

## Speed

All figures are from a machine with a load of 45 to 75 on 32 cores, so only the large differences count.

| Change | Before | After |
|---|---|---|
| Append texts instead of interning them, decode once and in parallel, and visit only changed prefixes | First query of a week: 5.8 s | 1.2 s |
| Look up a rollup's addresses in blocks | 98 CPU ns per flow | 25, against 21 for a plain prefix |
| Four fixed comparisons in place of the search within a slot | 1.1 to 1.2 CPU s | 1.5 to 1.6; removed. The guess was that branches dominate. |

A grouping by origin costs about 50 to 60 CPU ns per flow more than one by port. A lookup has up to five dependent cache misses: slot, boundary, prefix, change and path. A copy of the map with one version's origins would have two, and would pay off after some million lookups. It is not built.

Without an address dictionary, a grouping read each key twice, once to find equal neighbors and once to write it. `FieldReader` now keeps the last block's values.

The calling collector loads its tables before it calls the shards, so a cold query waits for two loads.

## The independent test

Forty odd dumps showed three faults (1503). A path that ended in AS 0 got the peer as origin and neighbor, and AS 4294967295 read as null. The limit of 4 million prefixes applied only after the whole dump was in memory.
Two dumps of one hour in one file still form one table, because a file may have one peer table per address family.
