# What grows with the square of the workers

## How we knew

`scripts/python -m benchmarks.crowd --workers 16 250 --repeats 2` runs the thirty freight joins at
scale 10 on one machine of 32 cores. The machine was busy with other work, so trust the counts more
than the seconds.

| | Workers | Seconds | Workers' processor | Coordinator's | Connections | Attempts retried |
|---|---:|---:|---:|---:|---:|---:|
| Before | 16 | 9.9 | 137 s | 3.2 s | 256 | 0 |
| Before | 250 | 143.7 | 1,492 s | 25.7 s | 62,421 | 1,932 |
| After | 16 | 16.1 | 120 s | 3.0 s | 256 | 0 |
| After | 250 | 32.0 | 174 s | 7.7 s | 11,971 | 0 |

Every worker had connected to every other, for a gigabyte of data. Each stage was cut for all slots,
each task then called every holder, and the load made healthy workers look silent, which made more
load. We did not try 1,000 before the changes. The changes went in together, in `dc74a02`, and were
not timed apart.

## Few workers for a small stage

One more worker takes a share of the work, but whoever dispatches to all of them, or reads from all
of them, does so one after another, at about 0.4 ms each (`cargo run --release --example exchange`).
The sum is least at the square root of the work over that cost: 87 workers for three seconds of work,
and 1,000 only from 400 seconds. That is `Costs::widest`. It is why the crowd of 1,000 does well at
scale 10: most of them are never asked. The rest of this page is for data that does need them all.

## Relays

| Option | For | Against |
|---|---|---|
| Always two levels | 2 x 32 connections a worker | Every byte crosses the network twice, and on small machines bytes are the cost |
| Proxies in the transport | No new stage | As many calls as before, and a dead proxy looks like a dead holder |
| Pushing blocks to mergers, as Spark can | Overlaps with the writing | Rows arrive before their attempt has committed, and must be told apart |
| Copying stages in the plan | The planner can cost them | Every pivot would have to see through them |
| **Copying stages that the plan does not see** | Recovery, checksums and the simulator apply unchanged | One more barrier |

Only the last was built. The trick that kept it small is that a relay's outputs have their places in
the ledger before they are written. To the ledger a relay's first run is then a recomputation, which
the planner is never told of, and its readers wait as they would for a lost output.

A shuffle takes two levels if that promises half the time, which is so for blocks below about 32 kB.
A broadcast is cut into stripes, and each stripe copied to the square root of the readers. In the
planner's tests, with 1,000 workers, no worker sends a side of 160 MB even five times, where a lone
holder sent it 1,000 times. `pivot_chaos` forces relays on a fifth of all stages, so the simulator and
the fault tests cover them on small clusters too.

A manifest still goes whole to a task that reads from every output: about 7 bytes for each output and
an address for each holder. Other tasks get an excerpt. Sketches were a suspect, but grow only with
the outputs. Empty ones are now sent as nothing.

## Tried and dropped: longer runs

Every reader visits every run of an output, so we guessed that with 2,000 readers, runs of 2 MiB would
be the wall, and had them grow with the cluster. Milliseconds of processor for 100 MB, on a busy
machine, from the `exchange` example of that commit:

| Runs of | Integers: write | read by 2,048 tasks | Strings: write | read |
|---|---:|---:|---:|---:|
| 2 MiB | 74 | 137 | 95 | 103 |
| 24 MiB | 164 | 37 | 186 | 39 |
| 64 MiB | 326 | 27 | 221 | 30 |

A long run is sorted outside the cache, which costs what the readers save. The cost is the call, at
0.3 ms, and not the run. Built in `c401d41`, and removed in `f5702bf`.

## Calm failure detection

Beats slow down beyond 128 workers, so that the coordinator hears at most 2,560 a second. The limit on
silence was a fixed 750 ms. We weighed a limit for each worker, from its own gaps, and chose one for
the cluster: a worker's first long gap is the one that matters, and only the others can warn of it.
It is three times the longest recent silence that ended by itself, within bounds. The upper bound
grows with the root of the cluster's size, and is 750 ms up to eight workers. So a small cluster
learns nothing from a pause of 30 s, and still loses under two seconds to the next one.

## Skew is relative

A bucket was reported as hot at a sixty-fourth of an output. With 1,000 workers, one just below that
is fifteen times a worker's share. Large outputs now also report buckets of six times the usual size.

## What separate machines taught

The figures are from `benchmarks.scale`, one run each. [The scale page](../docs/scale.md) has the setup.

**The slowest server sets the pace.** `09_late_skew` took 28 s on 16 machines and 46 s on 64, with the
same data on each. We expected small blocks, but they were 700 kB. `vmstat` showed most machines idle
for 25 to 40% of the time, and a few never: every task waited for those few, which shared their one
core evenly between serving and their own tasks. Renicing the computing threads by hand gave 34.8 s
against 45.9 s, with no machine idle. Built in, and with 443 shrinking slices in place of 1,024 even
ones, it took 29.3 s (`6c28d3d`). It made 16 machines faster too, so the efficiency did not rise.

**Some links are always broken.** When the cluster grew to 64, two machines could not be reached by
many peers for some minutes, while the coordinator heard them. Answers were right, but each query
found that out anew: 8.4 s and 123 attempts retried, against 4.2 s in a later run with all links whole. Hence
the quarantine (`59b8117`). It has unit tests, and has not met such a fault on machines since.

**Placement, not planning, loads the coordinator.** With 200 queries on 64 workers, its scheduling
thread was 38% busy at 18 queries a second, mostly in ranking the queries again after every report.
Reports are now taken in batches (`c434a65`). The thread was then 73% busy at 85 a second, on smaller
tables, and a round was bounded too (`19df9d6`).

**A rival must not read from the straggler.** On 240 machines the query with fifty rows had its right
plan after 8 ms, and then took 2.2 s against 0.6 s. Its last attempts were a slow scan and rivals that
ended with it. We believe that they fetched the file from the slow worker. A rival now goes to the other
holder (`19df9d6`). Three later pairs gave 1.07x, 1.36x and 2.31x, so that was not the whole cause.

## A hot bucket grows with the cluster

With packed rows, `09_late_skew` took 20 s on 16 machines, 24 s on 64 and 64 s on 237. Its timeline showed
two stages. The slices of the hot buckets began only after 39 s, behind a relay that had queued, and
then took 9 to 25 s each while most machines were idle. There were 969 of them, and each fetched and
built its whole bucket again, 2.1 million rows, from the few relays that held it. A bucket is a
4,096th of the whole cluster's data, so this grows with the square of the workers.

| Option | |
|---|---|
| Split by key, so that a hot key's slices build one row | The right design, but a selection names only buckets. Not built. |
| Share the bucket's table as a broadcast | Once for each worker is only a quarter as often. Not built. |
| **Fewer slices, which read from all holders** | Each must probe three rows for every one that it builds, and a relay is charged for being read again (`4858698`). |

It then took 54 s on 240, while 16 went from 20 to 24 s in the same hour. So this was a cause, and not the
main one. The joins still take 48 s, against 18 s on 16.

## Merging states in a tree

`ANALYZE` sends 16 kB for each column of each slice to one task. For `scans` it took 13 s on 16 machines and
42 s on 240. We could have sampled, or cut fewer slices, but any aggregate without keys has this shape.
Relays now merge such states, first on each holder and then in groups (`e89f779`), if the functions'
states do not grow with their rows. With 1.7 times the rows it took 8.8 s on 16 and 11.5 s on 240, on faster
machines and with faster scans.

## A holder that cannot be reached

In one trial 2 of 64 machines reached the coordinator and hardly any peer, for over four minutes. The
quarantine kept tasks off them, but their files were still asked for first, by rivals too: a scan of
0.2 s took 3.8 s. A read now asks the other holder as well after 0.2 s (`cad659b`). It has no test of its
own beyond those for paused holders.

## Broken links are found one at a time

On 700 machines and more, a seventh of the links did not come up. Each fault in
`benchmarks/results/scale/1000-faults.jsonl` is a reader that timed out, each on another holder, and they
come about 10 s apart, which is a reader's patience at that size:

| Query | Seconds until its limit | Holders found |
|---|---:|---:|
| The shuffle of numbers | 120 | 18 |
| `20_star` | 40 | 3 |
| `19_chain` | 40 | 2 |
| `20_star`, on 946 workers | 100 | 10 |

The first report loses that holder's outputs, and that stops every reader of the exchange. Hundreds of
them must have been about to report other holders. Before the first fault, `20_star` had scanned 36 billion
rows and begun its last joins after 6.4 s.

Our fault tests break one or two links, and so did not show it. The machines had warned us, at 2 in 64.
We answered in the benchmark, by leaving such machines out, and should have answered in the engine. None
of these is built:

- A reader reports every holder that is silent, and not the first. A dismissed one reports them too.
- Workers tell the coordinator of the connections that fail, whatever query made them.
- Shuffles go through a fixed grid of relays, so that only about 60 links of each worker need work.

The quarantine's bound of one worker in sixteen would have been too low as well.

## Answers without the engine

A non-adaptive run of the five joins cost more than the runs that it checked. The generator can make any
row again, and a shipment's scans, invoices and payments lie beside it, so `freight/src/totals.rs` adds up
the answers with no join, at 0.4 microseconds for each shipment (`29dfff3`).

## Considered and not built

- **A higher price for broadcast bytes.** A shuffle pays for the same network, so the choice between the
  two hardly moves. `19_chain` still gives each worker 42 MB on 16 machines and 49 to 81 MB on 240.
- **Buckets by ranges of keys.** Keys that rise with time would send each output to few readers. But every
  exchange would need its own function, chosen from statistics that lie.

## The last run's own mistake

We had planned on eleven minutes to start 1,000 machines. They came at 2.4 to 3.6 s each, all paid for
while they waited, and we grew in steps and measured meanwhile. The network's limit lay between 240 and 700
machines, and we first probed it at 700, with too little left to act on. We should have probed at 540.
