# False alarms on one machine

**The problem.** On 512 rented machines, with no fault injected, one join called 32 healthy workers slow, made 12,116 attempts again and took 144 s, where 16 machines with
the same data on each took 20. The logs of 21 such runs had at least 3,500 detours. Recovery is to be redesigned, and that needs the same trouble on one machine, with counts to judge it by.
This file is the baseline, from before [n14](bugs/n14-stalls-destroyed-work.md) and [n29](bugs/n29-healthy-holders-were-called-slow.md) were fixed.
[One rule of recovery, by cost](recovery-by-cost.md) says what came of it.

## What the test bed gained

| | How | Why so |
|---|---|---|
| Uneven speeds | Caps of processor and bandwidth, a factor of two apart. It had them. | The rented processors differed by that. |
| A hot key | The last tenth of the larger table has one key. A grouping by another key follows the join. | As in `09_late_skew`. The second shuffle gives a late loss something to recompute. |
| A cost for each byte | A firewall counts each worker's peers of the last 5 s. Twice a second, 4.2 ns × (1 + peers / 112) for each byte is taken out of its quota. | See below. |
| Narrow links | 25 Mbit/s for a tenth of a core. | **Tuned until detours appeared.** At 100, four calm runs of twice the rows had the slow verdicts and no detour. |

With plain TCP a rented machine moved 119 MB/s each way with 15 peers, and 77 with 511, through a tunnel on its one core. If the core was the limit, which we did not
measure, that is 4.2 ns a byte, times 1 + peers / 900. So that 64 workers stand for 512, the test bed divides the 900 by eight.
A detour needs a peer whose kernel answers late, which on a bridge only a full queue does. Slowing the tunnel when the core is busy would be truer, and was not built.

## The baseline

The optimised program of `df7fcee9`, on a machine of 32 cores whose load was 60 to 150. **Judge by the counts: the times are from a busy machine.**
Every run that finished had DuckDB's answer. "Readers stopped" are attempts dropped because their input was to be computed again. The last three columns are the
median worker's, and after a stroke the highest. The share repeated is too low, since it leaves out what the holders spent on serving the readers that were stopped.

### 64 workers

    scripts/python -m benchmarks.recovery --calm-runs 6

| Scene (runs) | Seconds | Over calm | Called slow | Outputs discarded | By reason, in all runs | Readers stopped | % repeated | Detours | Idle, % | MB sent | Peers |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `calm` (6) | 16 to 19 |  | 4 to 4 | 8 to 15 | slow 62 | 116 to 325 | 3.6 to 6.1 | 0 to 7 | 74 | 8 / 14 | 61 / 63 |
| `pauses` (3) | 17, 16, 20 | 0.95, 0.89, 1.15 | 4, 4, 4 | 12, 10, 10 | slow 31, silent 1 | 309, 114, 304 | 6.7, 3.3, 5.8 | 13, 1, 10 | 75 | 7 / 18 | 63 / 63 |
| `slow-holder` (3) | 19, 43, 41 | 1.06, 2.43, 2.35 | 4, 4, 4 | 9, 14, 10 | slow 31, unreadable 2 | 188, 319, 214 | 4.3, 16.8, 9.8 | 43, 277, 234 | 87 | 7 / 41 | 63 / 63 |
| `loss50` (3) | 18, 17, 18 | 1.05, 0.99, 1.01 | 4, 4, 4 | 16, 13, 12 | slow 30, left 11 | 260, 175, 204 | 8.2, 6.9, 4.6 | 31, 33, 2 | 73 | 7 / 19 | 61 / 63 |
| `loss90` (3) | 21, 27, 24 | 1.23, 1.56, 1.38 | 4, 4, 4 | 17, 19, 14 | slow 33, left 17 | 286, 212, 133 | 6.1, 8.9, 6.2 | 0, 5, 5 | 80 | 7 / 16 | 60 / 63 |
| `calm`, a second cluster (2) | 22, 18 |  | 4, 4 | 10, 11 | slow 21 | 238, 355 | 4.8, 6.8 | 1, 0 | 78 | 7 / 12 | 63 / 63 |
| `rolling` (3) | 16, 18, 21 | 0.82, 0.92, 1.05 | 4, 4, 4 | 11, 20, 18 | slow 49 | 271, 279, 275 | 5.4, 5.7, 5.6 | 7, 0, 0 | 74 | 7 / 17 | 62 / 63 |
| `zone` (3) | 19, 19, 20 | 0.96, 0.96, 1.01 | 4, 4, 4 | 45, 49, 39 | left 97, slow 36 | 328, 174, 298 | 12.3, 7.2, 8.1 | 9, 23, 4 | 73 | 9 / 25 | 55 / 61 |
| `cut3` (3) | 20, 19, 19 | 1.00, 0.95, 0.96 | 4, 4, 4 | 24, 19, 17 | slow 60 | 328, 298, 271 | 6.2, 6.5, 4.8 | 891, 728, 773 | 77 | 8 / 14 | 62 / 63 |
| `cut15` (3) | 18, 19, 21 | 0.93, 0.95, 1.06 | 4, 4, 4 | 13, 14, 11 | slow 38 | 258, 267, 208 | 5.0, 5.2, 4.9 | 3801, 4116, 3496 | 75 | 7 / 14 | 62 / 62 |

Every calm run misses the aim of 2%, and calls four workers slow, which is the most that a query may on 64. **So "over calm" flatters:** the calm run has paid for four false
alarms already, and waits for the hot key for so long that a small fault costs nothing more. Compare a new design's seconds too, on a quiet machine.
A holder that is really slow cost 2.4 times in two runs of three. We guess that the four verdicts had been spent on healthy workers.
In `rolling` no worker had left by the time that the query ended, so only five workers, below, test that.

### What each ingredient adds, on 64

Two calm runs each, with `--calm-runs 2 --faults`.

| | Flags | Seconds | Called slow | Readers stopped | % repeated | Detours |
|---|---|---|---|---|---|---|
| Only the narrow links | `--hot-share 0 --spread 1 --nanoseconds-a-byte 0` | 7, 5 | 0, 0 | 0, 0 | 1.5, 0.0 | 0, 0 |
| Uneven speeds and the cost of a byte | `--hot-share 0` | 13, 8 | 1, 0 | 9, 0 | 4.3, 2.1 | 0, 2 |
| The hot key alone | `--spread 1 --nanoseconds-a-byte 0` | 18, 22 | 4, 4 | 233, 212 | 4.8, 3.9 | 0, 0 |

**The hot key is enough for the slow verdicts**, where we had expected to need all three. The test bed itself raises none. Speeds and the cost of a byte were not tried apart.
To see what a fault costs without the hot key's alarms, add `--hot-share 0`. That has no baseline yet.

### Five workers, with a query of a minute

    scripts/python -m benchmarks.recovery --workers 5 --memory 512MiB --rows 7000000 --seed 1 --calm-runs 2 --repeats 1 --faults pauses loss50 loss90 rolling slow-holder cut15

With seeds 1 to 3. The aims are 1.15, and 1.44 where a fifth of the cores is lost.

| Scene (runs) | Seconds | Over calm | Called slow | Outputs discarded | By reason, in all runs | Readers stopped | % repeated | Detours | Idle, % | MB sent | Peers |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `calm` (6) | 50 to 58 |  | 0 to 0 | 0 to 0 |  | 0 to 0 | 0.0 to 3.3 | 0 to 3 | 22 | 67 / 90 | 4 / 4 |
| `pauses` (3) | 180, 180, 180 (unfinished) | 3.25, 3.56, 3.16 | 0, 0, 0 | 277, 297, 287 | silent 861 | 136, 138, 136 | 67.0, 69.2, 67.2 | 14, 34, 13 | 50 | 201 / 304 | 4 / 4 |
| `loss50` (3) | 82, 81, 95 | 1.49, 1.61, 1.67 | 0, 0, 0 | 9, 14, 11 | left 34 | 6, 6, 8 | 12.7, 14.2, 18.9 | 1, 1, 0 | 9 | 74 / 123 | 4 / 4 |
| `loss90` (3) | 79, 77, 78 | 1.44, 1.52, 1.37 | 0, 0, 0 | 20, 17, 18 | left 55 | 8, 8, 8 | 14.9, 17.7, 13.7 | 0, 0, 2 | 17 | 83 / 107 | 4 / 4 |
| `rolling` (3) | 138, 77, 67 | 2.50, 1.53, 1.17 | 0, 0, 0 | 74, 22, 11 | left 107 | 19, 14, 8 | 37.2, 18.9, 7.8 | 6, 1, 1 | 28 | 61 / 159 | 4 / 4 |
| `slow-holder` (3) | 70, 65, 81 | 1.26, 1.29, 1.42 | 1, 1, 1 | 9, 6, 11 | slow 26 | 8, 8, 8 | 4.5, 3.7, 5.6 | 22, 25, 6 | 28 | 87 / 105 | 4 / 4 |
| `cut15` (3) | 56, 55, 58 | 1.02, 1.10, 1.03 | 0, 0, 0 | 0, 0, 0 |  | 0, 0, 0 | 0.0, 2.1, 0.0 | 63, 71, 64 | 23 | 70 / 92 | 4 / 4 |

Each pause discards all that its worker holds, so the query never ends.

### 240 workers

    scripts/python -m benchmarks.recovery --workers 240 --cores 0.033 --doubling-peers 420 --memory 768MiB --faults …

**Neither of two calm queries finished.** The first had `--rows 170000` and 150 s, and the second `--rows 60000 --mbit-per-second 100` and 100 s. So no answer was checked on 240.

| Scene (runs) | Seconds | Over calm | Called slow | Outputs discarded | By reason, in all runs | Readers stopped | % repeated | Detours | Idle, % | MB sent | Peers |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `calm` (1) | 150 (unfinished) |  | 15 | 78 | cut_off 45, slow 31, unreadable 2 | 3473 | 28.5 | 2210 | 96 | 0 / 29 | 58 / 140 |
| `calm` (1) | 100 (unfinished) |  | 15 | 31 | slow 26, cut_off 4, unreadable 1 | 2373 | 32.6 | 1626 | 95 | 0 / 53 | 36 / 132 |

Each called 15 workers slow, which is the most on 240. They also gave 25 and 2 verdicts of "cut off from its peers", and the coordinator logged "a disk has failed" of healthy workers in both.
This is worse than the rented machines, and may overstate the trouble: a worker here has a thirtieth of a core for the heartbeats and handshakes of a whole one.
With a quiet machine of 32 cores, run it at the usual tenth.

## The timed simulator

    cargo run --release --example timed alarms WORKERS 30000000 SEEDS

Its readers now report slow holders by the real rule, and call 32 at once if they have more. A holder hashes a whole bucket to send a share of it, and traffic costs
1 + peers / 900 times as much. Each cluster runs the even join and then the skewed one. These are medians of three seeds, and one seed for 1,000.

| Workers | Seconds: even, skewed | Called slow | Outputs discarded | Readers stopped | % repeated | Median worker's MB sent |
|---:|---|---|---|---|---|---|
| 16 | 15, 15 | 0, 0 | 0, 0 | 0, 0 | 1.4, 1.9 | 664, 694 |
| 64 | 15, 15 | 0, 0 | 0, 0 | 0, 0 | 0.6, 1.0 | 691, 670 |
| 240 | 28, 33 | 2, 4 | 24, 48 | 632, 842 | 21, 22 | 1,271, 1,232 |
| 512 | 139, 129 | 32, 32 | 252, 269 | 16,982, 17,414 | 55, 53 | 5,507, 4,538 |
| 1,000 | 340, 314 | 62, 62 | 280, 293 | 59,797, 59,848 | 64, 62 | 9,515, 7,325 |

On 512 that is close to the real skewed join, though nothing was fitted to it. But it is harsher elsewhere: the other real joins made at most 1,352 attempts again,
and here the even join suffers as much. One simulated machine in sixty is three times slower than the rest, and some have slow spells, so not every verdict here is wrong about speed.
It is milder on 64, where the test bed raises alarms and it does not. It has no links, and so no detours and no silence.

## What went wrong on the way

- **Readers that fetched without limit.** At first a simulated reader called its next holder as soon as one had answered, however far behind its computing was. Replies then looked
  quick, and every late one stood out: 15 verdicts on 240 workers, and up to 4 on 64. A reply now counts as ended when the reader has got to it, as a real one does.
- **The rule of slowness is written twice.** The simulator is pure and cannot link the exchange crate. Its successor should live in a pure crate.
- **A rolling restart that waited for every worker to be active** stood still for minutes, behind the workers that had been called slow.
