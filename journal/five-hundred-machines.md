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

[The figures](#the-figures) are below. The run used 235 core-hours: six minutes to start, six to load, and fifteen for the steps, each of which ran once.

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

## The figures

The program was `1110872b`, on [the usual machines](../docs/scale.md#separate-machines), and each figure is one run.
The false statistics turn the tables' sizes upside down, and `file_statistics` is off.
These joins' answers equalled the generator's totals:

| Seconds | 16 workers, true statistics | 16, false | 499, true | 499, false |
|---|---:|---:|---:|---:|
| `01_correlated_filters` | 0.9 | 0.8 | 1.5 | 2.1 |
| `03_correlation_across_a_join` | 2.0 | 1.2 | 3.2 | 2.4 |
| `09_late_skew` | 5.2 | 3.8 | 9.4 | 6.3 |
| `19_chain` | 2.8 | 2.0 | 4.5 | 3.7 |
| `20_star` | 1.2 | 1.1 | 5.9 | 5.5 |
| Efficiency of the five (aim: 70%) | | | **50%** | **44%** |
| `03` on keys in no order | 7.0 | 6.6 | 18.2 | 17.9 |
| `09` on keys in no order | 27.9 | 26.8 | 62.3 | 61.0 |
| Efficiency of those two (aim: 50%) | | | **43%** | **42%** |

The worst regret is that of `01`: 1.37, for an aim of 1.3. The runs with true statistics came first, on cold caches, which flatters every regret.
The five joins run mostly [in place](../docs/joins.md), and move little. On 499 workers those are still idle for about half of the time.

The other answers, 24,000 of them, equalled those of runs that did not adapt. No query ended in an error.

| | 16 workers | 499 | Aim |
|---|---:|---:|---:|
| Regret when the large table `payments` is said to have 10 MB: in place, and shuffled | 0.90, 1.01 | 1.09, 0.95 | 1.5 |
| Regret when a tiny table is said to have a billion rows | 0.96 | 0.88 | 1.5 |
| Work repeated with no fault, in the worst join | 1.4% | **3.0%** | 2% |
| The most changes of one join's strategy at the broadcast limit, with a tenth of the workers slowed | | 1 | 2 |
| A shuffled join in which a machine lost its power, and two calm runs before it | | 17.0 s; 18.8, 18.8 | 3 s more |
| Exact streams with pivots, during four power losses, two pauses of 30 s and a partition | | 15 of 15 | All |
| The slowest 1% of slowdown in three minutes at 60% of capacity, and the worst | | **3.2**, 14 | 2 |
| The same with those seven faults | | **3.3**, 93 | 3 |
| A lookup of one parcel in three tables | 19 ms | 29 ms | |
| Such lookups a second, from 128 clients, of 100 parcels of which a few are hot | 993 | **676** | 2,000 |
| The peak memory of any worker, and of the coordinator | 1.5 GiB, 0.3 | 2.3, 0.8 | |
| The coordinator's busy cores during the five joins | 0.25 | 0.8 | |
| Plain TCP from up to 64 peers at once: the median machine, and the first percentile | 131 MB/s, 89 | 112, 69 | |
| A fixed computation: the median machine, and the slowest | 0.39 s, 0.52 | 0.41, 0.70 | |

The streams began with a forced plan or under `pivot_chaos`, since pivots otherwise come before the first row. The three minutes had 42 queries a second,
on tables of a 144th of the size.
