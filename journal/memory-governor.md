# Keeping a worker within its memory

The budget is on `VmHWM`, and one pool of reservations does not bound that. Reading DataFusion's
source and `/proc/PID/status` showed four gaps: about 70 MiB of a busy worker is pages of its own
code; the allocator keeps free pages; aggregates allocate before they ask, and windows never ask;
and a batch of 8,192 rows of 64 KB is 512 MB. [The manual](../docs/memory.md) says what holds now.

## Choices

None of these alternatives was built. They were decided by what each cannot do.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What backs the reservations? | Each thread reads `/proc/self/statm` after a stride of allocations, and asks jemalloc for a large one. | A watchdog thread: on a busy machine it is not scheduled when it is needed. A failing allocator: Rust aborts, and unwinding from it is undefined. [That was half wrong.](enforced-budget.md) |
| What happens to a request that cannot be met? | It is refused at once. An attempt that cannot spill gives up all it has and waits to run alone. | Waiting for memory: two holders can wait for each other, and DataFusion's `try_grow` cannot yield. |
| Who stops when the process is past the stop line? | Whoever sees it. The guilty one then fails again alone. | The largest: the growth is what reservations missed, so they do not say who that is. |
| How are wide rows kept out of operators that count rows? | The attempt starts again with smaller batches, and its stage remembers. | Our own sort, filter, aggregate and unnest. |

## What went wrong

Unless it says otherwise, each was found by `tests/test_memory.py` on workers of 256 MiB.

- **`row_number()` ran out of memory with the worker to itself.** The sort was suspected. But the
  bounded window operator appends each batch to the row that it kept, and for string views that
  keeps every earlier buffer. Windows now see flat strings.
- **Two `count(DISTINCT …)` in three groups reached 266 MiB.** A group's set cannot spill, and is
  copied when its table does. They are now grouping sets over the values. Aggregates also pay three
  times their size instead of twice, and the pages of code became a reserve for emergencies.
- **Small batches do not make a scan small.** For 3,000 rows of 64 KB, DuckDB wrote pages of 100 MB
  and pyarrow a dictionary of 64 MB. Decoding those as they are takes over 190 MiB. The scan now
  cuts such pages as it decompresses them, which took a Snappy decoder of our own: the libraries
  decode the raw format only whole.
- **A scan reserved for every column of its table**, and not for those that it read.
- **The large join below had not finished after 40 s on 256 MiB.** One worker had taken 5.2 million
  page faults, and two thirds of its time was in the kernel. The first guess was that free pages
  were purged too eagerly, and that short runs were read many times over. Mending both (*Spare a
  small worker page faults, short runs and repeated reads*) gave 213 s of CPU, but the threads that
  serve outputs still faulted. They read blocks into `vec![0; n]`, which jemalloc zeroes by giving
  the pages back. Without that (*Read exchange blocks into memory that is not zeroed first*): 145 s.

## Measured

Four workers of three slots. **The times are noisy:** the machine had 32 cores and a load of 65 to
120, so a run got only a part of its 12 cores. Peak memory does not depend on that. Exchange files
went through the page cache, which had room for them all, so a disk that is really read is not in
these times.

`scripts/python -m benchmarks.memory --parts crowd`: 384 MiB, three queries at a time, statistics
1,000 times too small, `join_strategy = broadcast`, with `file_statistics` on and then off.

| Suite | Right answers | Peaks, MiB | Attempts run again alone |
|---|---|---|---|
| TPC-H, scale 10 | 44 of 44 | 313, 310, 299, 300 | 0 |
| Freight, scale 10 | 60 of 60 | 324, 317, 269, 339 | 0 |

`--parts refusal`: a build side of 5.5 GiB, which the catalog says has 60 rows, against 384 MiB.
No byte was broadcast. The log has `broadcast_to_shuffle` at 97.4 MiB, against a limit of 24 MiB.

`--parts slope --budgets 256 512 1024 2048 8192 --repeats 2 --plot journal/memory.svg`: `lineitem`
joined to itself, which shuffles 10.9 GiB.

| Budget, MiB | Data over the cluster's memory | Seconds | Workers' CPU seconds a run | Highest peak, MiB |
|---|---|---|---|---|
| 256 | 10.9x | 22.2, 25.8 | 145 | 224 |
| 512 | 5.5x | 22.3, 24.0 | 121 | 454 |
| 1,024 | 2.7x | 19.5, 19.7 | 119 | 906 |
| 2,048 | 1.4x | 21.1, 22.6 | 113 | 1,329 |
| 8,192 | 0.3x | 25.1, 20.1 | 103 | 3,519 |

![Time against budget](memory.svg)

The smallest budget took 1.07 times as long as the largest, which is within the noise, and 1.4 times
the CPU, which is the better guide.

**The governor's cost with ample memory** was not timed against a build without it, since the noise
is larger than the difference. In `perf record -F 499` of four workers of 4 GiB over the 22 TPC-H
queries at scale 10, 322 of 45,107 samples (0.7%) were in the governor, the guards, the reading of
page headers, the allocator's wrapper and the measuring of batches, which exchanges use too.

## Found later

The outside checker saw one `ORDER BY … LIMIT 500` in 4,045 queries fail with 53200, on a worker of
192 MiB that carried three failed ones' load. DataFusion's top-k heap cannot spill, and was refused even
alone. An attempt that starts again alone now uses the spilling sort. The cause was inferred from the
log: the failure could not be reproduced at will.
