# Why stages ended late

**The problem.** On 240 machines nine tenths of a scan's slices were done after half of its time, and
one slice of a join took 57 s against a median of 20. The coordinator took 3 ms for each slice.

Machines are dear, so we first built `simulator/src/timed.rs`: the real planner and scheduler over
one-core machines that compute no rows. Their speeds differ by a factor of two, one in sixty is three
times slower still, and each now and then runs at a fifth of its speed for 3 s. They serve before they
compute. It showed the same tails. **Every time on this page is simulated** unless it says otherwise.
The model has no disks, no link speeds and no skew, and its coordinator takes no time.

## The options

| Option | |
|---|---|
| A lower threshold for rivals | A rival that starts at twice the usual time ends at three times. It also reads from the slow holder, which makes that slower. |
| Stop the last slices and cut them finer | The pivot exists. But at 1,000 workers a join's slice is one to four buckets, and cannot be cut much. Not built. |
| More, smaller slices | With a quarter of the price for a worker, a join on 1,000 machines took 14.7 s, not 19.4, and scans the same. That is 40% more tasks, which the model does not charge for. Not taken. |
| **Remember who is slow** | It gets no slice that it would end after all the others, and small stages go elsewhere. |
| **Share a slow holder's files from the start** | Its fellow holders scan them at home. Before, everybody fetched them from it at the end. |
| **Rivals by projected end** | A shuffle's slice reports the bytes that it has read, so it is raced after a quarter of the usual time. |

The last three went in together (`0dde414`), and were not timed apart. Seconds at `4fc90b8` and at
`7ef618c`, the median and the worst seed. The planner changed too in between.

    cargo run --release --example timed alone WORKERS ROWS_A_WORKER SEEDS

| | Scan with broadcasts | A few rows against a table | Shuffled join |
|---|---|---|---|
| `16 63000000 24` | 8.1, 14.6 to 7.8, 9.2 | 2.4, 4.4 to 2.4, 3.9 | 26.7, 41.0 to 25.0, 29.4 |
| `240 63000000 12` | 12.7, 17.0 to 9.5, 10.6 | 4.0, 7.0 to 3.0, 3.9 | 45.0, 50.8 to 30.3, 32.0 |
| `240 5000000 12` | 1.13, 1.27 to 0.99, 1.13 | 0.75, 1.02 to 0.39, 0.65 | 6.2, 8.3 to 3.6, 4.7 |
| `1000 110000000 3` | 27.8, 30.9 to 16.6, 17.5 | 9.9, 10.5 to 6.6, 7.4 | 104, 149 to 77, 85 |

A first version took another holder's slice when that one had two more waiting. On 32 even machines
that cost 10%, since the order of sending alone makes such a gap. Counting the running tasks too made it
worse. It now takes three (`7ef618c`).

## Whose core a rival may take

At 60% load a slot is often not idle when a short query's slice is stuck. These are on 240 machines,
six seeds for the second column and three or six for the third.

| A rival takes | p99 slowdown at 60% | Queries a second from 200 clients |
|---|---|---|
| Only an idle slot | 4.36 | 80 (three seeds) |
| The same, and small stages are raced before any commit | 4.06 | 75 (six) |
| Also the core of any query that is due later (`4cb4427`) | 3.48 | **71** (three) |
| **Only of one due sixteen times later** (`115b876`) | 3.25 | 75 (six) |

In a crowd, an attempt that waits for its turns looks late, so the third raced healthy ones.

## The coordinator's time for a slice

In a profile of the model with 1,000 workers, most of the scheduler's time was one sum: at every commit
the planner added up the rows of all of the table's row groups. Each heartbeat also summed the counts
of all running slices, and ranked all queries again. Without these (`fcca395`, `0dde414`) the scheduler
takes 109 real microseconds for a task on 1,000 workers, against 728, on a busy machine. That leaves
out the sockets. With 1,000 real processes on that machine, a scan of a series in about 2,400 attempts
cost the coordinator 1.2 and 1.9 s in two runs. At most 0.25 s of that was beyond its heartbeats, which
take a fifth of a core. A series has no row groups, so this checks only the rest.

## Not solved

- A scan reports no progress if its filters pass nothing, so it is raced only at twice the usual time.
- On six real workers with one slowed tenfold, no gain could be seen through the noise of a busy
  machine: 1.13x in the median and 1.67x at worst, against 1.17x and 1.46x before, while some slowed
  runs were a third *faster* (`benchmarks.faults --scale 10 --queries 09 --faults slow --repeats 8`).
  Its "retried" counts failures, and never rivals.
- A slow worker still serves its outputs slowly, and serves all queries alike.
