# Aggregates of many groups

**Decision.** A partial aggregate judges itself after 16,384 rows, by the trend of the rows that it merges. Keys that do not fit in
[one word](operators.md#grouping) are grouped by their hash, in the same table.

## The problem

We took twice DuckDB's time where nearly every row has its own group. The plan was to group in cache-sized partitions. `EXPLAIN ANALYZE` showed
two other causes first:

- **The trial was longer than the task.** A partial aggregate was judged after 131,072 rows, and tasks had about 125,000. So it grouped every row, to merge 3% of them.
- **A text went through two tables**, one for its number and one for its group. Wider keys went to DataFusion.

## What changed

- An early share of merged rows says little: 200,000 groups merge only 6% of rows 8,000 to 16,000. Its trend tells them from unique keys.
- Giving up would send all rows of a hot key to one task. If one group has a thirty-second of a batch, the groups are given out and grouping goes on.
- A slot has 4 bytes instead of 12, so a final task's table is about 2 MiB.
- Hashed keys are kept in columns, and compared a column at a time after the lookups. Two keys with one 64-bit hash hand the task to DataFusion.
  A test constructs such a pair.

Processor milliseconds, stored tables at scale 3, four workers of three slots, on a shared machine at a load of 120 to 190. Release builds of `cada9e92` and `95e3a043`
ran in turns, three times each, with the same answers. Scans were 6% of "before" in `groups`, and [changed too](decoding-survivors.md).

| Query | Key | Before, best to worst | After |
|---|---|---|---|
| `groups` 01 | A random integer | 1,894 to 2,021 | 1,140 to 1,221 |
| 02 | A text | 4,315 to 4,762 | 2,300 to 2,321 |
| 03 | Five columns | 3,190 to 3,465 | 2,169 to 2,339 |
| 04 | Two integers, seven states: only the trial and the table changed | 5,177 to 6,045 | 3,890 to 4,001 |
| 05 | A short and a long text | 5,591 to 6,208 | 2,573 to 2,713 |
| 06 | Nearly in order: only the trial and the table changed | 1,846 to 2,037 | 1,088 to 1,177 |
| `clicks` 03 | Long texts that often repeat: only the keys and the table changed | 3,172 to 3,929 | 2,263 to 2,423 |
| `clicks` 08 | An integer, a fifth of whose rows merge | 1,335 to 1,406 | 1,278 to 1,358 |

The guard for hot keys, and raising the least merged share from a quarter to two fifths, came after these runs.

## What did not work, and what is left

- **Summing few groups in four 64-bit lanes** (`fb81d54f`, "Sum small values of few groups in 64-bit lanes") was removed. The guess was that each addition waits for the one before it.
  But the partial aggregate of TPC-H 1 took 1.1 s in the build with the lanes, against 0.9 to 1.0. It was not timed again after their removal.
- **Partitions inside the aggregate** are not built. The exchange's buckets already hold a final task to 24 MiB of input. The table's lookups are now 7 to 10% of these
  queries, and copying 12%.
