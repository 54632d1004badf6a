# Decoding only the rows that are left

**Decision.** Each column of a row group has a cursor of its own, and is decoded when a filter or the output first needs it, for the rows that
are left then. This replaces the two readers of [the first scan](scan.md), and their choice between keeping abreast and deferring.

## The problem

Scans were half of stored TPC-H's processor time. All columns that any filter read were decoded for all rows. So were the others, unless
fewer than one row in 64 survived. Integers of many values, which stored tables write as differences, went to the library's decoder.

## What changed

Processor milliseconds at scale 3, measured as in [late columns](late-columns.md#what-it-gains), and as roughly. The changes landed together, so
each row gives a query that mostly one of them explains, and not that change alone.

| Change | Query | Before | After |
|---|---|---|---|
| Ranges tested on stored integers, later columns picked out of packed pages, our own decoder for differences | TPC-H 6 | 420 | 251 |
| Filters that cannot fail, runtime filters among them, run in the order of their payoff | TPC-H 8 | 876 | 568 |
| A runtime filter is credited with the decoding that it saves, and so is sent sooner | TPC-H 4 | 694 | 461 |
| Pages of text end at 64 KiB, and are compressed only if that halves them. Pages with none of a small filter's keys are skipped. | `wide` 05 | 1,458 | 405 |

TPC-H as a whole went only from 18.9 to 16.8 s, before the third row. Its profile is now flat: no function has 4%.

**Bloom filters** are written for texts, and only one block of 32 bytes is read for each value. Only stored files' filters are used, since others
have no checksum.

These ran in turns, as release builds, as for [many groups](many-groups.md#what-changed):

| Query | Before, best to worst | After |
|---|---|---|
| TPC-H 6 | 478 to 583 | 343 to 353 |
| `clicks` 04, two filters of long texts | 856 to 883 | 601 to 645 |
| One absent text among six million, by Bloom filters | 271 to 288 | 34 to 39 |
| `clicks` 01, where 94% of the rows survive | 327 to 387 | 365 to 399 |

## What did not work

- **The scan of TPC-H 1 gained only 6%.** Nearly all rows survive, and the time goes to making and summing values of 16 bytes. Batches still have
  the program's types between operators, since DataFusion's expressions need them. Narrow decimals from the scan to the aggregate are not built.
- **Searching many texts with one call** of `memmem` should help `LIKE`, but the machine was too busy to show a gain on TPC-H 13.
- **Bloom filters of the worker's own files only.** A slice of a small table holds other workers' files too, and 3 of 8 bytes were still read.
- **Differences for every integer column** were given up unbuilt. The library reserves a megabyte for each such column, which counted towards the
  32 MiB that end a row group. So the first rows of a file choose its encodings, and that megabyte no longer counts.

## What it costs

| Stored at scale 3 | TPC-H | `clicks` | `groups` | `wide` |
|---|---|---|---|---|
| Before, MB | 860 | 681 | 652 | 858 |
| After | 912 | 839 | 662 | 1,110 |

Cold scans read those extra bytes, and were not measured. In single runs of the release builds, storing `lineitem` took as long as before, `messages` 8% longer,
and `clicks` 19%. A writer holds up to 3 MiB more for its filters, and 1 MiB for each
`integer` column of many values. On workers of 192 MiB that cut a file of 37 columns into up to 13 row groups instead of two, so each is now held to a sixty-fourth of the pool.

Nested columns are still the library's. Where more than a batch of a row group's rows survive, it now decodes them for all rows between the survivors.
