# Measuring where a query's time goes

Nobody could tell which step made a query slow. `EXPLAIN ANALYZE` gave one total. In the console, a window that
took 83% of its query was labelled "exchange", and twelve seconds in the queue showed as a scan. Work on stalled
workers also lacked its measure: how much was repeated or thrown away, and why. The profile had to cost under 1%,
be bounded at 1,000 workers and a million slices, and stay out of what the planner replays.

## Timing a step

A read of the wall clock costs 42 ns here, and one of the thread's processor clock 319 ns, since it is a system call.

| Option | Trouble |
|---|---|
| DataFusion's own metrics | Our scan, join, exchange and most aggregates have none, and they are wall time. Not built. |
| Wall time alone | On a busy machine one window had 6.8 s of it for 4.1 s of processor time, and a blocking read looks like work. Not built. |
| The processor's clock at every change of step | About eight times the cost of the wall clock, twice for each batch of each step. Not built. |
| A sampling signal | A query of 5 ms gets no samples, and the containment already uses signals. Not built. |
| **The wall clock at every change, and the processor's at both ends of a turn and at most every 0.5 ms** | below |

The processor time of each stretch is divided among its steps by their wall time. So the sum is exact, and a long
call or a blocking read has a stretch nearly to itself. The meter has no lock, because the containment may pause or
abandon an attempt's thread anywhere, and the heartbeat must go on reading.

A worker also encodes replies and runs sockets, outside any attempt. That was 6% of one shuffling query. Encoding is
timed for each query. The sockets' threads are shared, so their time is divided by bytes moved, with a cap, or a repair
of stored files would fall to the next query. Taking all of the process's remaining time would have made the
sum agree by definition, and was not done.

## Does it add up?

`tests/test_profile.py` compares the sum of the steps with the workers' times in `/proc`. One run, with three
workers of one slot, in the `quick` build, on a machine with three times as much work as cores:

| Cause | Steps, s | Workers, s | The first step, s |
|---|---|---|---|
| A costly filter | 4.19 | 4.28 | `Scan scans where md5(md5(note)) < '1'`, 4.15 |
| A costly expression | 5.15 | 5.24 | `Compute regexp_replace(…)`, 4.36 |
| A join that multiplies rows | 3.84 | 3.99 | `Join j1 broadcast inner on s.zone = b.zone …`, 3.40 |
| A window | 5.46 | 5.62 | `Window stddev(…) OVER (…)`, 5.16 |
| Distinct counts | 9.87 | 10.12 | `Aggregate to distinct rows by …`, 2.81 |
| A shuffle join | 5.81 | 5.99 | |

An optimized build named the same steps, and its six sums were 1% to 3% short.

## What it costs

The machine was too busy to time: the old program took 18.0 s of processor time for the same queries once, and 25.5 s the next time.
So calls of `clock_gettime` in the workers were counted, through a preloaded library, in `quick` builds before and after.
Their price is set against the processor time of the *optimized* old program, which overstates it.

| | More wall reads | Processor reads | Their price | Of the workers' time |
|---|---|---|---|---|
| Every third TPC-DS query, scale 1 | 164,619 | 45,171 | 21 ms | 0.15% of 14.1 s |
| 20 filtered sums of 6 million rows | 55,329 | 12,942 | 6.5 ms | 0.24% of 2.7 s |

In `perf record` of the workers on those TPC-DS queries, the new functions and the clocks had 0.35% of the samples in an
optimized build, against 0.20% for the clocks before. In the `quick` build it was 0.67% against 0.17%. That leaves out
what the new functions call, and any that were inlined. The coordinator's share, and the cost to a query of a few
milliseconds, were not measured.

## Adding it up

Usage travels beside `Finished` and not in it, since that is journaled. Reports hold differences, so the coordinator
only adds, and a report that comes after its attempt was dismissed needs no special case.

- **A lost output** is charged the time of its second computation and not of its first, so no time is kept for each output.
- **Bytes sent** are counted by the holder, and lag by a heartbeat. The reader knows them exactly, but would have to
  report a number for each holder with each attempt, which is 1,000 additions where there is now one.
- **Hot keys** need values, and the planner's sketch has only hashes of single columns. It is also journaled. So one row in 64 votes in
  a table of 128 places, and a value is copied only for a clear leader.
- The simulator checks at the end of each query that every retry has a reason in the profile, and nothing else is blamed on a fault.

## Wrong guesses

- **The history has a query's costs when it is taken over.** It has them as of the last save of the journal, and a long slice
  saves nothing: 0.14 s of more than 5 were inherited. Saving more often would let the profile fail a query when the catalog is away. The new
  owner now also looks at what the old one last told its peers.
- **Every stage that runs was launched by the planner.** Those that copy unrepeatable rows are not. They were missing from
  `EXPLAIN ANALYZE`, and the console called one `s4294967293`. They are now one step of no stage.
- **A worker is busy for at most its slots.** It adds a thread beside a long call, so its idle time is cut off at zero.
