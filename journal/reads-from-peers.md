# Reads of stored files from other workers

## The problem

On 240 machines, `09_late_skew` left workers idle for half of its time, and the profile did not count reads of stored files. `system.query_workers` now does.
The placement of slices was mended at the same time, so the machines do not show what either change gains alone.

| Guess at what grows with the cluster | Finding |
|---|---|
| Each slice of the last tenth fetches the stuck parcel's pages | Worse: each chunk of a million rows did, from the same holder. On 1,000 workers that would be about 11,000 chunks. |
| Footers are fetched again for each slice | Wrong, by the code. Each worker keeps them. |
| Everybody reads the build side's strays | Wrong, by the code. They are sorted, and a task is told only of the files that meet its keys. |
| Slices away from their holders fetch both tables | True, and a matter of placement. The median worker read 2 MB from nine peers, against 0.3 MB from one in a scan. |

## Options

| Option | Outcome |
|---|---|
| Keep fetched ranges across queries | Not built. Whether a table whose holders are down can be read would depend on earlier queries. |
| Keep ranges of up to 512 KiB for one query | **Chosen.** It takes 1% of the pool, and at most 32 MiB, from the footers' share. Alone, it leaves the holder a few calls from each worker. |
| The holder sends a caller on to an earlier one | Not built. It finds any hot range, but still answers each worker, and two holders could make a circle. |
| Send all short reads along a tree of the query's workers | Not built. Its roots would carry the edges of all stripes. |
| Send only those of a hot key's files along that tree | **Chosen.** A key is hot if the bounds of two sections of a slice show it alone, apart from their other keys. The tree and its fallbacks are those of broadcasts. |

Ranges of a stored file are also joined across gaps of 16 KiB, and no longer 128, since a call to a peer has no fee.

On the test bed with 72 workers, two columns of each table at scale 300 and 1% disorder, the busiest worker sent 23.8 and 15.3 MB in two runs before, and the next 10.3 and 8.3.
Afterwards it sent 8.6 and 10.0, and the next 8.1 and 9.1. The three changes were measured only together, at that one size. The second program was partly optimised, so times are not compared.

## Fewer races: tried, and not kept

Races repeated up to 4.5% of the work on 240 machines. With the above and the new placement they repeat under 1.9% there, by the same rule.
"Try four ways to race fewer stragglers" has the trial. These are the percent repeated and the simulated seconds, as medians of 24 seeds of `timed stripes 240 24000000` and `timed stages 128 24000000`.

| | `Striped` | `Star` | `Join` |
|---|---|---|---|
| **The present rule** | 1.72, 2.86 | 1.79, 3.62 | 1.48, 13.58 |
| B: no race that the stage's waiting slices would outlast | 1.68, 2.92 | 1.38, 3.81 | 1.49, 13.60 |
| C: none if the attempt's progress says that it ends soon, up to four usual times | 1.22, 2.94 | 1.26, 3.60 | 1.20, 14.15 |
| E: the same, up to three | 1.47, 2.94 | 1.62, 3.73 | 1.09, 13.98 |
| D: twice the bar for a stored file | 1.32, 3.21 | 1.25, 4.12 | 1.22, 13.55 |
| B and C | 0.99, 2.98 | 0.81, 3.74 | 1.01, 14.39 |

The best saves under 1% of the work, in slots that were idle, and costs 3 to 6% of the time.

## Joins in place on 64 workers

`python -m benchmarks.in_place --workers 64 --cores 0.1 --scale 26 --only three --variants shuffled planned`, with a release build of `ee9afc73` on a shared machine.
Medians of three, and the worst in brackets. The variants now take turns. Every answer equalled the shuffled one.

| Rows moved | Seconds, shuffled | As planned | Processor, shuffled | As planned | Bytes sent a scan, shuffled | As planned |
|---|---:|---:|---:|---:|---:|---:|
| 0 | 7.25 (9.67) | 1.67 (1.73) | 24.5 | 6.6 | 11.0 | 1.37 |
| 1% | 6.18 (8.27) | 1.90 (1.92) | 24.2 | 7.7 | 11.0 | 1.65 |
| 10% | 7.68 (8.82) | 1.99 (2.32) | 24.1 | 7.9 | 10.2 | 1.90 |
| All, so planned as a shuffle | 7.07 (7.39) | 7.19 (9.65) | 26.5 | 27.5 | 10.8 | 10.4 |

Joins in place repeated 0.2 to 0.4% of their work, and the shuffles 1.8 to 2.9%. Nothing was changed for scrambled tables, so the earlier 1.25 times a forced shuffle was probably the machine's load.

## A slow holder

Measured again with that build, and not changed: `python -m benchmarks.links --workers 64 --rows 500000 --faults holder server --repeats 2`. The shuffled join takes 3 to 4 s.
Each figure is the time over the healthy one, for external and then stored tables. Those below 1 show how much the machine's load varied.

| One worker is eight times slower | First query | Later ones |
|---|---|---|
| In everything | 0.87, 0.94 | 0.65, 0.83 |
| In bandwidth alone | **1.53, 1.21**, against an aim of 1.15 | 0.93, 0.90 |

## Open

- Only a key of the scanned table is seen as hot. Where a chain changes its key, each worker asks the holder, once. So it does if many slices look up the same range of keys.
- One failure on the tree costs a worker 0.4 s, and it then asks only holders for the rest of the query.
- A read that waits 200 ms is also asked of the second holder, even if the first is busy with that reader's other ranges. One holder counted 19 MB where its link carried 10.
