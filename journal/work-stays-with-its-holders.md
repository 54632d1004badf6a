# Work stays with its holders

## The problem

On 999 one-core machines, half of the workers finished a join in place at 45 to 50% of its time. At three queries a second a sixth of the queries timed out,
and some workers sent 25 times the median's bytes. After 30 ms, a late holder's slices went to idle strangers, which all read from that holder. There, sending a
row costs more than scanning it, so the help made the holder later. On loopback none of this shows.

## Making the simulator show it

`Hardware::RENTED` prices sending a stored row at three scans, a call at 1.2 ms for each end, and a thousand open connections at 24% of a core. Those prices are from the
real run. Only the cost of a row was fitted, to the time on 16 machines. **Every figure below is simulated**, over three seeds unless it says otherwise.

    cargo run --release --example tails alone 1000 1 110000000 3

| The old scheduler | Real | Simulated |
|---|---|---|
| Seconds on 16 | 1.6 | 2.1 |
| Seconds on 1,000 | 4.4 | 4.4 (at worst 7.5) |
| Half of the workers have finished at | 45 to 50% | 43% |
| In the peak, the busiest sender | 25 times the median | 56 times the mean |

**A wrong guess:** that many bytes were read from afar. It was under 1%, but all of it from the few holders that were late.

## The design

- Each waiting slice has an *owner* among its holders. The owner that would end last passes a slice to its other holder, which may pass one on in turn (`locality/balance.rs`).
  With moves between pairs alone, a slope of one slice from neighbour to neighbour would look balanced.
- A holder's pace is measured on the coordinator's clock, so other queries and readers count without being modelled.
- A stranger gets a slice only if sending costs under half of running it, and the holder has `ServeCredit`. The first plan was to refuse all readers while a holder's core is full.
  A holder with a backlog always has a full core, so costly rows of a small table would have stayed on two workers. Credit is therefore in cores of *serving*, and heartbeats already had what it needs.

## What each step gained

The median time of a join in place over its ideal, in which every machine does useful work throughout. Speeds are a factor of two apart, one machine in 60 is three times slower still,
and each now and then runs at a fifth of its speed for 3 s.

| | 1,000 × 1 | Many slots |
|---|---|---|
| Before | 2.50 | 4.36 (240 × 32, one seed) |
| Owners, chains and credit | 1.38 | 2.04 (the same) |
| A race on the other holder begins in mid-stage | 1.45 | 1.39 (120 × 32) |
| A holder first runs the slices whose other holder is furthest behind | 1.33 | 1.41 |
| A race only if the stage would end sooner, and by a factor of 1.5 | 1.20 (on 500) | 1.32 |

Keeping *every* scan with its holders failed. All queries scan the same small table, whose two holders then held up 200 clients: the slowest 1% of lookups went from a slowdown of 1.6 to 10.5.
A scan of one slice under 256 kB now runs anywhere, which gave 2.2.

## Results

The median and the worst run. The last column has no laggards, and only speeds a factor of two apart (`tails steady`).

| 1,000 × 1 | Aim | Before | After | After, with no laggards |
|---|---|---|---|---|
| A join in place, over its ideal | 1.2 | 2.50, 4.28 | 1.30, 1.50 | 1.20, 1.22 |
| The same, on machines of which nothing is known | | 3.89, 4.80 | 1.33, 1.42 | 1.20, 1.21 |
| From 90% of the workers to the last | 10% | 51%, 71% | 12%, 24% | 6%, 7% |
| Rows read from afar | 2% | 0.8% | 0.01% | 0 |

| 240 × 32, with the same work for each slot | Aim | Before (one seed) | After | After, with no laggards |
|---|---|---|---|---|
| A join in place, over its ideal | 1.2 | 4.36, 7.29 | 1.95, 2.50 | 1.42, 1.52 |
| From 90% of the workers to the last | 10% | 56%, 75% | 35%, 52% | 11%, 19% |

At 60% of the ideal capacity (`tails peak`), over all three seeds:

| | Aim | Before | After |
|---|---|---|---|
| On 1,000: p99 slowdown | 2 | 42 | 3.5 |
| On 1,000: the busiest sender, in MB and over the mean | 5 | 46,000; 56 | 2,900; 5.9 |
| On 64: p99 slowdown | 2 | 14.7 | 6.2 |
| The same with a worker killed, paused, or ten times slower | 3 | Not measured | 11.8, 5.9, 11.7 |
| On 64: the busiest sender, in MB and over the mean | 5 | 4,800; 4.9 | 1.2; 36 |

The runs of single joins came before one last change. Until then a stranger could race a slice by reading from its *other* holder, which is not the late one. But that holder was busy, or it would
have raced the slice itself. On 64, that made the busiest sender 2,400 MB, and p99 slowdown 9.8. **On 1,000 the earlier build did better**: 2.5, with 880 MB, and 0.2% of rows read from afar against 1.8%.
Other commits lie between the two builds, and the cause was not traced. The peak was not run to its end on 240 × 32.

## What it costs

Where sending is cheap (`Hardware::OWN`), strangers used to help a little. Over four seeds of `timed rush 64 5000000`, the median rate fell from 13.4 to 13.0 queries a second. In `timed steady 240 5000000`
p99 slowdown rose from 3.7 to 4.2, at a rate that rose from 7.2 to 7.7. With no fault, a shuffle on 240 repeats 2.3% of its work, against 1.3%.

## What stands in the way

- **Slow neighbours.** A file's second copy is on one of the next three disks, so a run of workers can shed only two workers' worth of files, however long it is. Among a thousand there is always
  a run of a dozen slow ones, and a few pairs of which both are laggards. The last attempts of the runs that were traced were all there. Copies on both sides, or further away, would mend that, and let two lost disks share a file more often.
- **Long slices in a short stage.** On 7,680 slots a slice takes a third of a stage of 2 s, to spare the coordinator. A machine that turns slow has 32 of them, which must be run again. This was traced in one run.
- **The last gather** takes 0.15 to 0.3 s of the 2.3, in calls.
- **Queueing.** In this peak, 8% of the queries need the whole cluster, which is 60% full. Served in turn, over a quarter of those would wait for longer than they run, whatever the placement.
- Parts of a stripe still have the same second holder. Chains already spread a lost worker's share along one lap, and parts would triple the files of small tables. It was not built.
- Tables are striped from 32,768 rows a stripe, and not from 16,000, since a task that writes fewer rows does not find its strays.
