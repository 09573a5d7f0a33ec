# Inputs are read with certainty, or refused

## Problem

Twelve small files in the layouts of public tools were silently misread or needlessly refused: AS tables, address lists, graphs and a
customer table. Each reader had a default for what it did not understand: skip the row, take the first number, use the weight 1.

## The rule

A row, a cost or an entry that cannot be read with certainty is refused with its line. A layout whose meaning is certain gets a reader.

| Kind | Former default | Now |
|---|---|---|
| A row that mentions an address but is no entry | A title if it stood above the first entry; skipped in JSON and in short rows | Refused, except above a header that names the address column. This closes [bug 989](bugs/989-address-rows-before-first-entry.md). |
| Leading JSON entries | Not checked, because the address column was unknown | A first pass finds the column. |
| A JSON array in an array, or a `range` of two addresses | One entry per string; numbers were dropped | A row of cells, under the rules of tables |
| A registry's delegation file | Counts were guessed from alignment, and leading AS records became the header | Its own reader |
| A spreadsheet's error after an address | A comment | A cell, which is refused |
| A failed download's `Network error` | A header, so an empty list | Refused |
| Several numbers in an AS table without a header | The first | Refused, unless all others repeat the range's bounds, or the layout is pmacct's, RIS's or bgpdump's |
| `112,456` as an origin | Refused | A set if another row has a plain number above 999, because a spreadsheet separates thousands in every row |
| An edge attribute that may be the weight | Ignored, so the weight was 1 | Read if it names the IGP, and otherwise refused |
| Two directions with different weights | Parallel links | Directions in NetJSON; refused if the file does not say whether it is directed |
| The date 9999-12-31 | Refused | The latest time; an open end in a customer table |

## Options not taken

- **Reading `ADDRESS|PORT` in every cell.** `192.0.2.0|24` is a prefix in a table with vertical bars. Only MISP's `type` makes it certain.
- **Keeping titles that mention an address above a plain list.** `Export of 192.0.2.1` has the form of `deny 192.0.2.1`, and
  [bug 1005](bugs/1005-address-list-titles-refused.md) had chosen to skip both. A refused title costs one `#`; a skipped rule hides a host.
  Three cases of its tests now expect the refusal.
- **Refusing two rows of a link table for one pair.** They are documented as parallel links, and `reverse_weight` states a direction.

A list must still have an entry in its first 100 rows, and a JSON document's errors name the value, not a line.
