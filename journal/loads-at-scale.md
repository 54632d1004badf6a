# A load on many workers

**The problem.** With as much data for each worker, loading took 271 s on 16 machines and 724 on 999. The sort of [strays](write-order.md) had about half of the time of the two largest tables, and
`ANALYZE` took 125 s where it had taken 41.

## Statistics

`ANALYZE` read the table twice: for its aggregates, and for a sample. Now each task of a table's first write reports a summary with its files, so only committed slices count.

| Option | |
|---|---|
| Make the summary the table's statistics at the commit | A table that nobody had analyzed would hold sample rows, and a later `ANALYZE` could not tell that nothing had changed without a new stored field. Not built. |
| Keep each file's sketches in the catalog | It would serve appends too, but adds kilobytes to each of a million entries. Not built. |
| **Keep it in the coordinator's memory, under the write's id** | Chosen. `ANALYZE` uses it if all files are that write's and no row is deleted, and otherwise reads. |

Sketches have 4,096 registers, a quarter of those of `ANALYZE`'s query, since the coordinator merges one for each column of each task. That doubles the error of a distinct count, to 1.6%.
A task cannot know its share of the rows, so its sample is its rows with the least random draws. Those merge evenly whatever the tasks' sizes. If too few are left, only the sample is read.

`ANALYZE` of `scans` at scale 3 now runs no query, and takes 0.1 s. What the summary adds to the write has not been measured.

## The sort

Each range of a sort called every holder. With 1% of a table that is millions of calls of some kilobytes.

| Option | |
|---|---|
| Shuffle by stripe, and sort at its holder | Exactly one file for each stripe. But strays that all lie on one side of a table, as unknown keys do, would be one task's. Not built. |
| **Two levels of ranges** | Chosen. A relay merges a wide range from about √W holders, and a task calls one relay of each group. It serves every wide sort of small blocks. |

So a stripe that two ranges share still has two files of strays, and a file is written where its range was sorted and then copied to its holders. On a thousand simulated workers a range calls
32 relays in place of 1,000 holders. The price of a call, 256 KiB, is a guess from the earlier run. [On 240 machines](packs-and-holders-on-separate-machines.md) the sorts gained about a tenth.

## Open

- `COPY FROM STDIN` is many writes, and a compaction makes new files. After either, `ANALYZE` reads.
- A sort's task publishes its files one after another. One that wrote about 190 small files took 1.2 s, of which it computed 0.3.
