# Reading block lists

## Problem

Release 0.3.0 read a block list with the general table reader, which takes one column by name, or the
first one. For `203.0.113.0,24` and `203.0.113.0,203.0.113.255,US` it searched a single address, found
nothing and reported full coverage. It refused the lists of Feodo Tracker, DShield and Spamhaus.

## Options

| Option | Why not |
|---|---|
| More column names and a mask column in the table reader (not built) | Many lists have no header, or have it in a comment. The next unknown name would be ignored again. |
| Refusing every list with a second column (not built) | Nearly every real list has one. |
| Recognizing cells by their content | Chosen. A row whose addresses cannot all be explained is refused. |

A number beside an address is the hard case. It can be a prefix length, a port, a score or a count
of addresses. The reader decides once per file, by whether most of the first rows start a block of
that size. `192.0.2.7,22` stays ambiguous, and is refused.

## What the checks found

- Of 147 rewritten variants of four sample lists, one was misread silently: a mask that a spreadsheet
  had written with an exponent was not a number to the reader, so the entry shrank to one address. The
  cell `#REF!` did the same, because it was taken for a comment. The first is now read and the second
  refused.
- 25,000 inputs to the list fuzzer and 40,000 to the filter fuzzer, under ASan and UBSan, found nothing.
- The comparison of filters with nfdump 1.7.1 found one wrong guess. We had treated `not` as plain
  negation, so `flags S and not flags AFRPU` returned 2,918 more of 11,997 flows than nfdump. There, a
  flag test under a negation means "any of these flags". The parser now does the same.
