# Where the time goes on 999 machines

**The questions.** Does the brief's test finish on 1,000 machines, and where does its time go? What happens when short queries share the *full* tables? What does a machine cost that is lost late?

**The answers.** It does not pass. Four of five joins finish, exactly, at 25% of the efficiency of 16 machines and 14 to 90 times the limit. The fifth was stopped. One ordinary query froze the coordinator for 88 s. At three queries a second, a sixth of them timed out.

**Method.** Commit `b99ac9aa`, changed only so that its profile keeps every attempt. One-core workers of 4 GiB with mutual TLS, and a coordinator of eight cores. Stored freight tables at scale 36 for each worker, with 1% disorder: 179 billion rows and 2.17 TB, in 143,626 files. Statistics were `inverted`, and no fault was injected. **Each figure is one run.** All ten finished runs of these joins equalled the generator's totals, and no worker passed its budget.

The machines were slower at 999: the totals took the median one 27 s, against 17. The network is a tunnel that uses the same core.

## Long queries

The limit is 16 cycles at 3.6 GHz for each row of the large tables: an estimate for scanning, probing and grouping. For the shuffle it is 207 MB a worker, at the rate of plain TCP in the same run.

Shares are percent of all workers' time, from a phase's start until 90% had finished it, read from `/proc` five times a second. The network's share is all processor time outside the engine.

| Seconds | 16 | 999 | Limit | Phase | Half, 90%, last | Engine | Network | Disk | Stolen | Waiting |
|---|--:|--:|--:|---|---|--:|--:|--:|--:|--:|
| `01_correlated_filters` | 1.6 | 4.4 | 0.26 | Join in place | 2.2, 2.8, 4.2 | 44 | 26 | 1 | 10 | 20 |
| `03_correlation_across_a_join` | 1.8 | 6.6 | 0.26 | The same | 3.0, 3.9, 6.4 | 39 | 28 | 1 | 10 | 23 |
| `19_chain` | 2.8 | 10.7 | 0.78 | The same | 4.7, 7.0, 10.5 | 35 | 28 | 0 | 10 | 27 |
| `20_star` | 3.2 | 15.5 | 0.17 | Scan | 3.9, 5.9, 10.7 | 23 | 34 | 0 | 9 | 33 |
| | | | | Shuffled join, on 305 | 13.7, 14.3, 15.4 | 15 | 36 | 0 | 7 | 42 |
| `09_late_skew` | 4.4 | **Stopped at 45**, and at 100 with true statistics | 0.64 | It left its place after 2 s, for a shuffle | | 35 | 31 | 0 | 11 | 22 |
| `03` on keys in no order | 8.7 | 49.8 | 7.1 | Scan | 3.3, 5.1, 42.0 | 36 | 28 | 0 | 9 | 27 |
| | | | | Shuffled join | 39.5, 43.8, 49.6 | 29 | 33 | 0 | 12 | 26 |
| Loading and `ANALYZE` | 271 | 724 | | | | 37 | 25 | 0 | 9 | 29 |

Of the engine's time, sending rows was 5% in `01` and `03`, 11% in `19`, 41% in `20` and 56% in the shuffle. On 16 machines the engine had 33 to 78% of the time, and the network 8 to 29%.

- **Why the last were last.** They waited for others. The last attempts of a join in place ran mostly on *fast* machines, which were idle for half to three quarters of that time. They had taken slices whose files lie elsewhere. The shuffle's last scans made outputs again, whose holders had been called slow.
- **Idle connections cost 24% of every core.** That is the network's share with no query running. It was 1% before the load's first shuffle.
- **Regret held** for the four: 1.11, 1.02, 0.93 and 1.15. The runs with true statistics came first.

## Short queries beside them

The mix of `peak_hour.toml` on the full tables, arriving at three a second for a minute: 171 queries. Slowdown is over the time alone, or over 0.1 s if that is less. On 999 the mix lacked `09` and the query that froze the coordinator, and its answers were not compared.

| | 16 | 999 |
|---|--:|--:|
| Queries that passed their limit (60 s; 30 s) | 0 | **27** |
| The slowest 1% of slowdown | 5.0 | Infinite |
| `track_a_parcel`, 0.01 s alone: typical, slowest | 0.02, 0.25 | 0.10, 1.7 |
| `a_customers_month`, 0.1 s and 0.6 s alone: the same | 0.18, 0.47 | 10, over 30 |
| Workers waiting | 61% | 40% |
| MB sent: the median worker, the busiest | 261, 676 | 132, 3,292 |
| Lookups alone, from 128 clients: a second; typical, slowest 1% | 639; 0.17, 0.69 | 1,505; 0.075, 0.28 |

`a_customers_history` for customer 118 held the coordinator for 88 s, past a timeout of 30, while it grew from 1.1 to 8.0 GiB.

On 16 machines `09` takes 36.9 s as a shuffle, so at the ratio of `03` it might have needed 210 on 999.

On 16 machines, a worker that was killed 6 s into the shuffle of 8.7 s made it 12.9. That was not tried on 999.

## What the network allowed

Plain TCP, with every machine pulling at once, beside the idle engine and its connections. No link failed. An earlier run gave 119 MB/s on 16.

| MB/s | Median machine | First percentile |
|---|--:|--:|
| From all 998 peers | 29 | 13 |
| From its row and column of a grid, 61 peers | 43 | 23 |
