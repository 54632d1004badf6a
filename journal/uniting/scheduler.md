# The scheduler, its driver and the simulator

## Stalls

`late_holders.rs` stays, with its second sources and moves. `suspicion.rs` and `reserves.rs` are gone, and these rules of theirs were carried over.

| Rule | How | Test |
|---|---|---|
| A grace that doubles with each false alarm | It also holds back the giving up of a silent worker's attempts. | `after_a_false_alarm_…`, `n14_queries_end_in_time_…`, `test_rec12_…` |
| A worker that keeps stalling is done without | Its second sources are not called off when it speaks. | `run11_…`, `simulate_thrashing` |
| The wait for unrepeatable rows | Unchanged. | `run12_…`, two seeds under `n14_…` |
| Exclusions of 2 s or 30 s that double, and end only after a commit | They replace the fixed minute. | `big1_…` |
| A silent worker's slices start elsewhere at once | As races on idle slots. Losing one is not held against the worker, and a pause does not count as an attempt's time. | Only the timings below |
| A stall that ends costs no retry | A second source that is called off has lost a race. | `n14_a_stall_that_ends_costs_no_work` |
| A replaced output is deleted after its last possible reader | It had stayed until the query ended. | `n14_a_replaced_output_…` |
| A hot bucket excuses its holder | Beside the two excuses that the other line had. | `n41_…` |

A reader of a silent holder is given up after three times its work, and only if it reports that it waits. Before, every reader was given up after once that time.
The stories for that and for the fixed minute were replaced. The two unit tests of complaints went with `Complaints`: `n29_…` and the stories of slow holders make their claims.

In the simulator's worlds of stalls, a reader still needs its outputs until it ends. It now also reports its wait, and ends if its output has moved and it has waited as long as it had worked.

### What each part gains

`timed faults 5 120000000 100` and `timed faults 64 30000000 10`: time over the calm run's, the median seed and the worst.

| Rule | Five, 1.5 s in 5 | Five, 3 s in 5 | 64, 3 s in 5 | 64, frozen at 50% |
|---|---|---|---|---|
| `b99ac9aa` | 1.13, 1.31 | 1.47, 1.75 | 1.21, 1.28 | 1.08, 1.16 |
| First united | 1.10, 1.26 | 1.44, 1.64 | 1.17, 1.27 | **1.16, 1.35** |
| That, without the grace | 1.13, 1.30 | 1.46, 1.62 | 1.21, 1.28 | 1.16, 1.35 |
| That, counting a pause as an attempt's time | 1.10, 1.26 | 1.47, 1.90 | 1.17, 1.27 | 1.16, 1.35 |
| That, with lost races held against a silent worker | 1.10, 1.26 | 1.45, 1.79 | 1.17, 1.27 | 1.16, 1.35 |
| That, with a silent worker's attempts raced | 1.10, 1.26 | 1.43, 1.57 | 1.03, 1.27 | 1.16, 1.35 |
| As it is: raced, and one more place only for the first second source | 1.10, 1.26 | 1.43, 1.57 | 1.03, 1.27 | 1.06, 1.17 |

The first port gave every second source one more place beside the slots, as `18898b89` had. That queued them behind busy workers.
To do without a silent holder as soon as the grace is over, whether or not it holds anything up, made the worst frozen run on five 1.69, against 1.56.

Real processes: the join of `benchmarks/recovery/workload.py` without a hot key, on 120 million scans and four workers of one slot, which pause in turn. Each program's calm and paused runs
were made at the same time, on three clusters. **The machine's load was 94 to 185 on 32 cores, so trust the counts more than the times.** Every answer was exact.

| Program | 1.5 s in 5, over calm | Retries | 3 s in 5, over calm | Retries |
|---|---|---|---|---|
| `18898b89` | 1.27, 1.25, 1.22 | 2, 1, 0 | 1.86, 1.86, 2.12 | 15, 9, 11 |
| `b99ac9aa` | 1.35, 1.43, 1.32 | 74, 61, 60 | 2.11, 2.21, 2.07 | 179, 192, 203 |
| United | 1.40, 1.30, 1.13 | 3, 1, 1 | 2.29, 1.83, 2.06 | 31, 9, 21 |

Only `b99ac9aa` counts a second source that is called off as a retry. An earlier try made its runs one after another, under a load that changed as much as the effect.
It gave the united program 1.89 and 1.71, and 2.97 and 3.25, while the other two were faster under the short pauses than without them.

The same at `482d4eb4`, with nothing else running, the two programs in turns. The united program loses the same share as the released one, of a shorter time. Neither reaches the 1.16 that was once measured for `18898b89`.

| Program | Calm, seconds | 1.5 s in 5, over calm | 3 s in 5, over calm |
|---|---|---|---|
| `18898b89` | 9.5, 8.8, 9.0 | 1.22, 1.37, 1.29 | 1.76, 1.91, 2.28 |
| United | 6.5, 5.3, 5.4 | 1.15, 1.36, 1.28 | 1.68, 1.92, 1.93 |

## The rest

| Where the lines met | Decision | Test |
|---|---|---|
| Full disks | The remedies of `scheduler/scratch.rs` come first. If none applies, `outgrown.rs` goes on without the worker, or waits for one that is away. | `run14_…`, `big4_…`, `test_scratch_space.py`. `test_n21_queries_that_fit_a_disk_in_turn_all_end` now passes. |
| Fair shares | With the head start, a long query among ever new users ended at 3.02 times its fair share, over the bound of 3. Being overtaken now wears the head start down too, which gives 2.81. `timed rush`, `steady`, `crowd` and `reports` hardly moved. | `run13_…` |
| `max_spool` | Every result counts in full. Pages of 130 MiB then ended a paused reader at 300 MiB, since one was fetched whenever the window had any room. It is now fetched only if it fits, or nothing else is held. | `run2_a_page_that_would_overfill_…`, `test_slices_that_overfill_…` |
| The bound on lists of files | It counts only external files. A stored table's list is shared. | `n17_…` |
| A draining worker's replicas | Both hand-overs stay. The older one covers unrepeatable rows in a query of under a second too. | `r12_…` |

## What new seeds found

| Seed | Bug | Fix |
|---|---|---|
| Stalls, 81003594 | A damaged output counted as whole again each time that its holder ended a stall, while its reader's stage was put off. The query failed with 58030. | An output that failed a read stays lost. |
| Thrashing, 81101580 | The holder was silent whenever the damage was reported, which excused it. The same error. | Only three silences excuse one output. |
| Late columns, 81012752 | A fetch that a review added was logged as a change of its join, and not paid for. | It is paid for. To take a fetch back is still free, so the bound may yet be passed by one. |

11,000 seeds passed in all 13 ways: 2,000 from 81000000 before those fixes, 1,000 from 81100000, and 8,000 from 81102000 after all three. Two runs that found the failures were stopped before their ends.
Seed 81101969 has 1,000 workers and over 12,000 slices, and was stopped after nine minutes of checking invariants at each step.
