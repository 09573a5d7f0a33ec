# 1300: many flows of identical packets have no egress

Open. The expected failure is `SampleEstimateTest.JoinsThousandsOfFlowsWithHundredsOfIdenticalPackets`.

Both ends can agree only on a draw that depends on the headers, so identical packets share one. A keyed row stands for up to 63 of them. The rest have random draws, and
find their egress only if that router has a random draw of the same flow. It has one for a flow above its threshold. With 10,000 equal flows of 400 identical packets, most have none,
and their bytes appear under a null egress. Totals and queries with one end are right.

A limit above 63 would make the estimate unbiased, but one row would then stand for percents of a router's traffic, and usually be missing. A counter per flow would give both ends
the same further draws, but needs a table as large as the flow table, which a flood overflows.

The keyed row could stand for all copies only where the egress has no random draw of the flow. That is unbiased, but the example would have about 7 rows, and a discarded flood would usually have none.
