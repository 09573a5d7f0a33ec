# One interface for stored rows, and one table of fields

## Problem

Filters, groups, rollups and the byte count read a `MergedBatch`, and took the epoch and the router from its header. Sorted runs hold many epochs and
routers, so every reader would have needed a second form. The address index already had that problem: it encoded its copied flows as one batch per
epoch and router, only to read them again. A field's name, type, widths and accessors were spread over five files.

## Design

`RowChunk` is a set of rows with two address dictionaries. It selects up to 1,024 rows, and reads one field of them into an array. `find_constant` says
that a field is equal in all rows, so the shortcuts for a batch's epoch and router stay, but as properties of the chunk. A layout that is sorted by an address
overrides `select_rows_by_address`. `MergedBatch` and `RowList` implement it; the second replaces the encoding of copies, and joins those of many epochs.

`kFields` has one row per field. Its accessors come from one member expression, and the width of a group key from that member's size.

## Options

- **A template over the layout** would avoid the virtual call, but that is one call per field and 1,024 rows.
- **A switch for a field's value**, as before, is inlined into the row formatter. The table needs an indirect call per cell.

## Cost

`bench/collector/query/run --all`, 5 million flows, three alternating runs on 32 idle cores. Cells are the ranges of each run's median, in CPU ms.

| Query | 0.6.0 | 6f250703 |
|---|--:|--:|
| One address | 43 to 48 | 44 to 45 |
| 100,000 prefixes | 347 to 376 | 340 to 367 |
| Top 10 ports | 138 to 146 | 128 to 155 |
| Top 10 scanners | 324 to 360 | 335 to 377 |
| All flows as CSV | 3,887 to 4,048 | 3,939 to 4,348 |
| All flows as JSON Lines | 6,314 to 7,764 | 6,232 to 7,006 |

CSV is 7% slower in the median, probably by that indirect call. The others are within the noise. The gain for copies was not timed.

The address index's builder still takes a `MergedBatch`, because its postings name batches.
