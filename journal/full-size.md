# The main job at full size

## Starting point: release 0.6.0

1,000 routers, 165 million flows of two packets per epoch, 74 route changes and six threefold surges in seven epochs. Four shards ran on twelve hosts
and the routers on 24, each with 8 cores, in three sites 80 ms apart, over a tunnelled network. No oracle ran. Each epoch saved 126 to 129 million records,
830 to 870 MB per replica. Times are seconds after the end of a typical epoch, and of one 4 s before whose end one site's servers were cut off.

| Phase | Half | 90% | Last | One site cut off: half, 90%, last |
|---|--:|--:|--:|--:|
| A router has encoded and spooled its table | 0.6 | 1.1 | 2.6 | 0.6, 1.1, 2.3 |
| Its batches have two acknowledgements | 2.4 | 2.9 | 4.6 | 5.6, 7.1, 14.3 |
| A replica has written 97% of the epoch | 3.2 | 4.2 | 7.4 | 6.9, 7.9, 7.9 |
| It has finished merging, repeats included | 8.9 | 12.7 | 17.8 | 25.8, 28.2, 37.1 |
| It has its first report | 12.6 | 16.8 | 21.1 | 18.3, 31.3, 31.3 |
| A client has the complete report; the total of all flows | 13.1; 13.7 | | | 27.3; 28.7 |

The limit is about 2.5 s: 0.15 s to encode the first batch, 2.1 s to receive 870 MB at the 420 MB/s that these hosts sustained, and three round trips.
A link event got its version after 15 s in the median. By the report's estimate, 23% to 26% of the flows were missing.

## Questions for a cluster

1. Do the testbed's commands for several hosts work with real host names, clocks and round trips? Four small hosts answer that.
2. Do all five promises hold at the design target, and where does an epoch's close spend its time once the report and the controller are redesigned?
   The routers' tables and encoders alone exceed one machine of 32 cores, so this needs the 36 hosts above.
