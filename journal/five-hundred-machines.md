# The whole test on 500 machines

## The questions

[On 240 machines](second-run-on-240-machines.md), joins in place left workers idle half the time. The simulator and the test bed have since found causes in the scheduler and
in the reading of hot pages. Neither has real links or machines of unequal speed, so two questions need separate machines.

1. Do those fixes keep the workers busy? 240 machines are the fewest that showed the trouble, so they answer this, beside 16 with the same build.
2. Does the whole test pass on 1,000? Only 1,000 can answer that. It is asked once, after the first answer.

The first answer was yes. But when we asked for 1,000 machines, no more than 500 could be had, so **the second question is still open.** We asked a third in its place.

3. On 500, where an earlier version kept 17% of the efficiency of 16, what does this one keep? And do the promises hold there under faults and in the peak hour,
   which this design has never met on separate machines?

## 240 machines

The build was `c0f56f0e` with the first forms of `d6e5d47f` and `7d754872`. It used 84 core-hours, two fifths of them after its steps had ended.
The five joins took 15.0 s with false statistics, from 29.6, and 16.0 with true ones, from 38.9. Against the 16 workers below, whose build is a little later, that is
an efficiency of 59% and 76%. `09_late_skew` went from 12.1 s to 5.5, and `19_chain` no longer shuffled `shipments`. None of the five repeated more than 1.8% of its work.
Three changes came together, so this run credits none alone.

Lookups fell to 324 a second, with 128 clients where there had been 32. The history showed why. The hottest parcel lay in the last tenth of `scans`, among the stuck parcel's rows,
where the bounds of pages exclude nothing. Its lookup read 1.1 MB and took 23 ms of a holder's one core, against 60 KB and 3 ms for the others. It waited 1.5 s on average, and they 0.06.

## 500 machines

[The manual](../docs/scale.md#separate-machines) has the figures. The run used 235 core-hours: six minutes to start, six to load, and fifteen for the steps, each of which ran once.

- **The efficiency is 44%, from 17%, and the aim is 70.** The 16 workers got faster too, from 14 s to 8.9.
- **Idle time is the loss, not work.** With false statistics `09_late_skew` needs 3.0 s of each core on 499 workers, and 2.8 on 16. But a worker is idle for 2.4 s, against 0.6.
  Our guess is that each file has two holders, so a stage ends with its slowest pair, and the slowest machine took 1.7 times the median's time. We did not test that.
- **`20_star` is the worst, at 21%.** It needs 0.9 s of each core and takes 5.5. It shuffles 8 GB from all to all in small blocks, and its join runs as only 283 attempts.
- **Serving shuffled rows still grows with the cluster.** `09` in no order needs 24 s of each core, against 15 on 16, and 10 s of that is sending. Packs across outputs and the grid are not built.
- **The coordinator was no limit** in the joins, at under one core.
- **Lookups** had a p99 of 1.8 s while the coordinator used 2.2 of its eight cores. So a hot key's holders are again the likely limit, but we did not look at this run's keys.
- **The peak hour's yardstick is doubtful.** The median slowdown was 0.4, so most queries were faster under load than when they were timed alone, probably on cold connections.
  The true p99 may be higher than 3.2. Capacity was also lower than on 240, 70 queries a second against 112, on tables twice as large. One query under faults took 93 times its time, which we did not trace.
- **The lost machine cost nothing that one run can show.** It went two seconds into the join, when it held little. A late loss was not tried.

Nothing was mended after this run.
