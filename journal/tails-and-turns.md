# Why queries waited for a few workers

## The problem

On [240 machines](packs-and-holders-on-separate-machines.md), `03` in place read 9% of its bytes from other workers, half of the workers were done at 72 to 84% of a stage,
and the peak hour's p99 slowdown was 6.2. The simulator had shown none of the first two, since its workers each had 25 short slices. With the real ten it shows both
(`tails uneven-alone 240 1 36000000`: half were done at 74 to 79%). No price was changed. **Figures are simulated unless they say otherwise.**

## The regression

The suspect was right, and its reason was wrong. A united window's slices did not have partners on different workers: all laps of a disk have theirs on that disk. They had several
*second* holders. One of those counted as a holder if it had half of the rows, took the slice over, and read the rest from the worker that was late. Slices now have one home each.

Among twelve such joins, 5% were still read from afar. A stranger may take a slice if running it costs twice as much as sending it, and that cost was measured on the coordinator's clock.
So waiting for other queries made every slice seem costly. It is now the time that attempts had a core for.

| 240 workers, 21 million costly rows each | Before | One home a slice | And the cost by core time |
|---|---|---|---|
| Rows read from afar, alone | 8.2% | 0.3% | |
| The same among twelve | | 5.0% | 0.8% |

A short scan now has a slice for each home, and so three for each worker where it had one. Sizing windows by homes ("Size a scan's windows by homes, not by disks") saved a tenth of the attempts,
but its longer slices took a join from 1.29 to 1.45 of its ideal. It was taken back.

## What held queries up

We had inferred that short queries wait for a turn behind long ones. On nine real one-core workers at 60% of capacity they did not: the slowest of 392 lookups took 32 ms. Tracing the simulator found other causes.

| Cause | Now |
|---|---|
| A worker let any query fall back to the last rank once it had computed for 0.6 s since its last task, as if it had been taken for short. On a slow worker that struck the query which was first in line: one that was 99% done after 8.9 s ended after 17.2. | A task says how long it should take, and falls back only beyond eight times that. |
| The build table of a join in place counted as work to come until the end, so the query's rank hardly fell. | It does not count. |
| A long query's race needed an idle core, and a short one's needed a place that set-aside tasks had taken. | An urgent race takes the core of any later query, and the places kept for short ones. |
| A short query waited until a paused holder was found silent, which takes 2.4 s or more among 1,000. | It has those outputs made again once it has waited as long as they took. |
| A gather had a fixed home in each row of the grid, and ended with the slowest of them. | It takes the row's fastest idle worker. |
| A small stage never saw room, because a large one refilled each place beside the slots. | It goes first, and may wait beside them too. This was seen on the real machines, and no simulated query has it. |
| One costly batch holds a core for as long as it takes. | An attempt that is due twice as soon starts beside it, on one spare thread. |

| Each by itself | Before | After |
|---|---|---|
| Races (`tails uneven-peak 64 1 36000000 6`): p99 slowdown, calm and with a worker ten times slower | 2.85, 6.7 | 2.51, 4.2 |
| A query of 0.5 s on 1,000 workers, of which one is paused after it has committed | 2.6 to 3.0 s | 1.1 to 1.3 |
| From a scan's end to its query's, on 240 and on 1,000 | 79, 162 ms | 59, 120 |

The first two rows of causes, the cost by core time and the next section's changes were measured only together: on 240, p99 fell from 7.2 to 4.2, and that of a month's query from 4.9 to 1.8.

## The ends of scans

Mean time over the ideal, for ten slices a worker. Each figure is of 12 to 30 runs, and equal settings differ by 0.05, because a few machines' slow spells decide each run.

| | 240 | 500 | 1,000 |
|---|---|---|---|
| Second copies on the next three disks | 1.32 | 1.41 | 1.70 |
| On those 1, 7 and 24 places on (1, 8 and 27 on 240 and 1,000) | 1.25 | 1.37 | 1.70 |
| On eight disks | 1.28 | 1.35 | 1.45 |

Three were kept. Eight gain clearly only among 1,000, would let two lost disks share a file nearly three times as often, and give every short scan eight slices a worker.
Distances that are a fraction of the ring did no better, and one absent disk would move them all.

- **Dividing a slice that would outlast its stage** gains only 0.01 to 0.03 here, though 99% of the workers then end within 8% of the median. On 120 × 32 it gained 0.09 once parts could shrink with the slots that are still busy.
- **Racing as soon as an attempt will outlast its stage**, and not only if it will by a whole slice, gained 0.05 on 500.
- **A worker runs a stage's oldest attempt first.** That changed no time, and halved the work lost in races, from 0.48% to 0.24%.

## Races in shuffles

Seconds and repeated work on 240 (`shuffles even auto rented 240 1 ROWS`):

| | 1.5 million rows | 30 million |
|---|---|---|
| No races but of scans | 1.09, 0% | 6.51, 0.1% |
| As it was | 0.61, 6.5% | 6.06, 3.1% |
| **Only once half of the attempts that began have committed** | 0.61, 4.3% | 6.06, 3.1% |
| Only once four fifths have | 0.68, 1.9% | 6.27, 0.4% |

The aim of 1% would cost 3 to 11% of the time, and the races use idle cores. So it is missed on purpose.

`20_star` had 150 slices for 240 machines, each of which needed 0.28 s just to receive its rows. A shuffle's width now counts those bytes. The simulator, where they are cheaper, shows no gain from that.

At first they counted as any other work (61d3a4c5), which broke three bounds. A shuffle of 2 GB on 1,000 workers had 161 slices for 82, and made 21,598 calls. One on 7,680 slots had 23,040 for 18,159, and took the planner 505,749 steps in one call. `08_null_as_a_key` on 64 slots had 463 for 192. Now they only spread a shuffle to idle slots, and only while a slice would receive for 0.1 s. That bound was chosen between `20_star` and the first of these, and has not been timed on machines.

## Results

**On 240 real machines**, one run of `45270375`. It lacks the gather's and the quiet holder's changes, and has faster operators too, so its times are not of these changes alone.

| With false statistics | Aim | `53f1a36c` | `45270375` |
|---|---|---|---|
| The five joins, twice | 12 s | 15.9 | 10.7, 9.7 |
| Scanned bytes from other workers, in the worst | 2% | 7.9% | 0.5% |
| Half of the workers are done, in the scans that join | | 72 to 84% | 80 to 92% |
| Work repeated, in the worst of the five | 1% | 3.1% | **1.2%** |
| p99 slowdown at three queries a second; the busiest sender over the mean | 2; 5 | 6.2; 2.3 | **2.6**; **9** |

The stage that splits the hot keys of the shuffled `09` now ends 2 s after its launch, and not 40.

**Simulated**, over three seeds (`tails PLAY WORKERS SLOTS 110000000 3`). A pair is the median and the worst. The *perfect cluster* is one core with all the machines' speed,
which meets the same arrivals and always runs the query with the least work left.

| | Aim | 1,000 × 1 | 240 × 32 |
|---|---|---|---|
| A join in place, over its ideal | 1.2 | **1.24**, 1.35 (was 1.30) | **1.66**, 2.58 (was 1.95) |
| From 90% of the workers to the last | 10% | **11%**, 19% | **29%**, 53% |
| Rows read from afar, in the peak | 2% | 0.01% | 0 |
| p99 slowdown at 60% of capacity, with 600 users | 2 | **2.36** (was 3.5) | **2.04** |
| That of the perfect cluster | | 1.63 | 1.32 |
| With a worker killed, paused, or ten times slower | 3 | 2.39, 2.40, 2.38 | 2.10 killed; the others were not run |
| The busiest sender, in MB and over the mean | 5 | 290; **246** | 1,270; **190** |

The mean sender has about a megabyte there, so that ratio says little. With rows at twice their estimate and wide short queries (`uneven-peak 1000 1 36000000`), p99 is 3.4, and the perfect cluster's 2.05.

**On the test bed** of 64, one seed of `5fe21e6b`, every answer was right (`benchmarks.scale.bed`, with `--scale-per-worker=0.8` and peaks of 21 s). p99 slowdown was 4.1 calm, and 4.0, 3.7 and 4.9 with a worker paused, slowed
and killed. The busiest sender had 2.2 times the mean. The joins' tails were 11 to 17%, and up to 19% of their bytes came from afar, as about as many did before on 50. These say little of real machines: a worker
has 3 ms of a core in each 20, and a stripe has less than a row group.

**A join beside eight endless scans**, on three real workers of two slots, three times with cheap rows and three with costly ones: one of 1.6 s was slowed 2.0 to 2.2 times, and one of 6.1 s 1.7 to 2.2.

## What stands in the way

- **Queueing.** Where one query in twelve needs the whole cluster, even the perfect one has a p99 of 1.3 to 4.8, by the arrivals that a seed draws. On 64 and 240 one-core workers we are within a fifth of it.
- **Two slow holders.** In most traced runs on one-core workers, the last slices had both copies on slow machines. Sending costs those more than scanning, so only a third copy would help.
- **On 240 × 32 a slice takes a third of the stage.** A machine that turns slow has 32 of them, and they were raced only once its neighbours fell idle. Calling such races urgent sooner changed nothing (1.34 against 1.35
  on 120 × 32), and why was not traced. Finer parts gave 1.22 there, but the simulated coordinator takes no time. An attempt that can commit what it has done, and hand back the rest, was not built.
- **The stages of a short query** each wait for their slowest worker. On the 240 machines the worst slowdown, 3.0, was of a query of 0.19 s. That was not traced.
- The spare thread's gain was not measured by itself.
