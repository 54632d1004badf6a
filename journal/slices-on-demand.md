# Slices on demand

Paths are under `crates/`.

## The problem

At `40717ff6`, among a million files, a lookup took 3 s and stalled every other query for 2, and `LIMIT 1` took 11 s.
The planner copied each row group for each scan, sifted them all on the scheduling thread, and cut every slice before the
first task. Each slice held its list of files until the query ended. Slices took at most 250 ms, so 7,680 cores needed 31,000
attempts a second. The rule that replaces this: **an event costs what it touches, never what exists.**

## Decisions

[The design](versioned-tables.md) was made from reading. These are the places where the code departs from it. Unless a figure
is given, an option was rejected by reasoning and never built.

| Question | Rejected | Chosen |
|---|---|---|
| The tree | `rpds` over leaves of 1,024. It has no sums, so finding a position would walk thousands of leaves, and each file of each task needs that. | Our own, with 16 members a node. |
| Its shape | A B-tree, whose shape follows its edits. A replay on another coordinator has another shape, so no search could stop after a budget. | A hash of each key decides where nodes end. Equal entries give equal trees, so `sift` may give up at a level of 4,096 nodes and still replay. |
| Row groups | Only in footers. A lookup would become several tasks, and a range of one large sorted file would land on few slots. | Up to 16 *sections* a stored file, and 1,024 a listed one, with bounds only for the columns in which they differ. |
| Homes | 16,384 labels. A slice of 50 files would need a window of 800,000. | A hash of the first two holders. A window has one slice for each first holder. |
| What drives cutting | Commits, two waves ahead. With bounded work a commit, filling 32,000 slots takes two generations of slices, and each of 200 queries holds two waves. | The scheduler asks, by the journal entry `Cut`, when fewer than three slices a worker wait. The planner also cuts by itself once all have committed, so no slip of the scheduler can hang a stage. |
| The order of windows | Bit-reversed numbers, which need windows of one size. | The middle of each run of uncut rows, with the runs in bit-reversed order. |
| A slice's files | A list in the ledger: about 450 bytes a file, or 1.6 GB a scan of 80 TB. | Positions. Each worker's own task names the files as it sends them. |
| Batches | A new message of many orders. The stream already writes all waiting orders at once, and the scheduler already takes 128 reports a step. | One hand-over a step, from the scheduling thread to a task that fans out. |

- `slices_left` includes an estimate for what is uncut, and is 0 only at the end. So the places that test it for 0 stayed right.
- A halt asserts that committed and remaining positions add up to the scan's. A slip fails the query, and cannot lose rows.
- The journal's digest hashes positions. It had hashed each file's holders, which repair now changes under a running query.
- Slices of a result keep their planned size, since they are pages or files.
- Under a `LIMIT`, nothing more is cut before the first commit.

## What went wrong

- Sections are packed, so finding a row walks them. With one for each row group, planner tests of a file with very many row
  groups went from seconds to minutes. Hence the bound of 1,024.
- A ledger invariant that a stage with uncut slices always has one waiting was written and dropped. A slice that waits to be
  recomputed is committed in a replay, so it could have failed a sound query.

## How it is tested

`pivot_chaos` cuts half of all scans two files and two slices at a time, so the simulator and the fuzzers meet uncut positions.
`simulator/src/tests/uncut_scans.rs` demands that its seeds reach both a pivot and a takeover in that state. Property tests
compare the tree with a plain list, and check after each cut that every position is in exactly one place.

## Measurements

All were made on a machine of 32 cores that other builds kept overloaded, so times by the clock are upper bounds.

`cargo run --release --example large_table`, for 3.6 million files of twelve columns, in one run:

| | Median | 99th percentile |
|---|---|---|
| A lookup in an ordered column | 25 µs | 55 µs |
| Giving up on a scattered column | 195 µs | 379 µs |
| Finding a position | 1.9 µs | 3.5 µs |
| Adding a file | 81 µs | 126 µs |

Building the tree took 4.2 s, and the process had 770 bytes a file under glibc's allocator. The design's aim was 500.

### A coordinator of 80 TB

`python -m benchmarks.stand_ins --workers N`, once each, at `opt-level` 2. **Real:** the coordinator on eight cores, its SQLite catalog
of 3.6 million files (in a memory file system), the client, and all messages and sockets. **Pretended:** the files and the tasks. A stand-in
has 32 slots and waits 100 ns for each row. A lookup's task takes no time, no rows move between workers, and no answer is checked.

| | Aim | 240 stand-ins | 1,000 stand-ins |
|---|---|---|---|
| A lookup at the client: median, 99th percentile | 10 ms | 11.8, 22 (another run: 9.4, 20) | 6.7, 12 (another run, starved of cores: 21, 73) |
| `LIMIT 1` | 50 ms | 7.5, 20 (7.8, 20) | 5.0, 10 (25, 92) |
| A scan of 2.7 million files: time, slots busy | | 46.9 s, 98% | 13.7 s, 81% |
| Its tasks, and the rows read where they lie | | 220,371, 95% | 152,905, 99% |
| Its steps over 10 ms of processor, and over 100 | None | 10 and 1, of 81,807 | 23 and 1, of 12,716 |
| Lookups beside it: median, 99th percentile, worst | 10 ms more | 13, 58, 349 | 20, 272, 597 |
| The join of both tables: time, slots busy | 90% | Not run | 148 s, **20%** |
| Lookups beside it | 10 ms more | Not run | 8.6, 90, **9,768** |
| Lookups during the first 20 s of 200 such joins | 10 ms more | 34, 688, 1,503 | Not run |
| Peak memory | 6 GiB with 200 queries | 4.2 GiB, reached before those 200 began | 6.4 GiB, with the one join |

The old program was not run on this benchmark, nor was a PostgreSQL catalog, nor 1 PB. The changes were measured only together.

**The aims for the join and for stalls are missed.**

- A shuffle has 4,096 buckets, so the join's last stage has at most 4,096 tasks. By arithmetic, that is about 115 of its 148 s,
  and would allow 70% at best on 240 workers. On 20 stand-ins with 30,000 files, the same join kept 94% of the slots busy.
- The 9.8 s stall was not traced. Two things in that run's profile could cause it: a catalog replica was being filled, and the
  manifests of 270,000 outputs were serialized once for each worker.
- With 1,000 workers the scheduling thread is saturated at about 11,000 attempts a second, so events queue even between short steps.
  Its largest costs were the search for stragglers, heartbeats, and finding each slice's holders. Afterwards the search was bounded to
  2,048 attempts a tick, and heartbeats were weighed by their attempts. **Those two changes were not measured.**
- By reading, three events still cost what exists: launching a shuffle visits every output, the ledger's periodic check visits
  every slice, and a halt merges the positions of all running slices. No pivot was measured at this size.

Not tried: at a rate of `R`, slices of `sqrt(2 × work left / R)` would all end together. `sizing.rs` lacks the 2, and assumes 16,000.
