# A shuffle for a thousand workers

## What grows for each worker

`python -m benchmarks.growth --workers N`, with four million rows for each worker. Each has a twentieth of a core, so
whatever runs by the clock, such as heartbeats and pings, counts twenty times. The machine was shared, and each figure is one run.

| The join, before | Seconds | The median worker's processor | MB sent: median, most | Idle | The coordinator's MB |
|---|---:|---:|---|---:|---:|
| 16 workers | 26.7 | 0.84 s | 26, 38 | 33% | 0.7 |
| 240, making their connections | 56.6 | 1.96 s | 33, 52 | 47% | 15.4 |
| 240, again | 42.4 | 1.36 s | 31, 50 | 37% | 10.7 |

A worker's 478 calls take about a millisecond each here, and its connections 0.6 s to make. Beside that, the profile of a worker on 240 separate machines
showed that serving took 57% of `09_late_skew`, much of it in opening and reading files. By reading, evicted runs were the cause: each was a file of about 1 MB,
of which every reader read 32 KiB. [Routes](routes.md) deal with the coordinator's bytes and with broadcasts.

## Long runs, and no packs in the ledger

The plan had been to merge each holder's committed outputs into packs, which the ledger would record. But a holder has about 30 outputs and 800 runs, so
most of the gain lies within one output. That needs no ledger, and moves and second sources stay as they are. So runs are
[interleaved](bugs/a-long-run-in-one-allocation.md) by their writer, or as they are evicted. Packs across outputs were not built. They would matter with 32 slots a worker.

The `exchange` example, in milliseconds of processor for 100 MB, to write and then to read locally. The machine had a load of over 100.

| In memory | 2,048 readers | 4,096 | 16,384 |
|---|---|---|---|
| Integers, short runs | 76 + 77 | 92 + 116 | 78 + 6,462 |
| Long runs | 214 + 21 | 251 + 31 | 250 + 120 |
| Strings, short runs | 85 + 99 | 85 + 195 | 78 + 6,134 |
| Long runs | 203 + 30 | 230 + 49 | 278 + 149 |

We had guessed that interleaving would take 50 ms and pay from 2,048 readers. It takes 130, so the threshold is 8,192. This data fits the cache, which flatters short runs.
A write to disk now takes 231 ms against 89 in memory, and a sorted one 694 against 316. With half of the keys tied that was 1,314, because each segment took
the ties of one run only. It now takes those of all, which was not timed again. The old writer was not timed beside these.

On disk a page ends where readers' ranges do, and a block's directory of pages lies in the file, so the index in memory is no larger.
A test has 4,096 readers read one output, written with the pool of a worker of 256 MiB, less than 1.2 times. It counts the bytes of system calls, and not of the device.

## The width

| Option | |
|---|---|
| A width in each fragment, from projected sizes | False statistics would fix a wrong one, and a join has the coarser of its sides'. Not built. |
| Eight more bits of hash stored with each row | About a tenth more memory, in every cluster. Not built. |
| **Each run has its own cells, and a holder hashes again where a range ends inside one** | No plan knows a width, so a recomputed output may have another. |

Hashing again costs about 11 µs for each run, which is the last column above. We had guessed 3. So the planner cuts no finer than writers expect.

The old cutter rounded each slice to whole buckets, and so by reading gave 1,000 slots 1,024 slices of four. Bounds now follow the running sum.
`benchmarks.stand_ins` was not run again.

## Frames

A frame of 64 KiB overflowed TLS's buffer by its header: `strace` showed writes of 65,624 and 31 bytes in turn. With frames of 56 KiB and an MTU of 60,000,
TCP sent 40 segments for each MB against 56, acknowledgements included.

## Tried and dropped: slices cut to each worker's speed

With one wave, a stage goes at its slowest worker's pace. So the planner measured each worker in the query's scans, and sized its slice to match. Seconds of `timed stages`:

| | Even: median, worst seed | Fitted |
|---|---|---|
| 64 workers, the join | 1.77, 2.81 | 1.74, 3.00 |
| With late skew | 2.04, 2.38 | 1.94, 2.39 |
| 240 workers, the join | 7.96, 8.15 | 7.63, 7.94 |
| With late skew | 8.32, 8.84 | 8.77, 9.36 |

We did not find out why it gains nothing, and its run on the test bed did not finish. It was built in "Cut a shuffle of one wave to its workers' speeds", and removed by the next commit.

## Not done: direct against grid

The rule that chooses two levels is as it was, and the two were not measured against each other. By arithmetic a grid wins on 1,000 workers below about 55 kB of packed
rows a call, where the rule turns at about 12. A shuffle's calls and connections therefore still grow with the cluster.

## A run that does not compare

On the test bed with 240 workers, a join took 81 s after these changes against 42 before, and a broadcast 42 s against 12. The machine's load had risen to 200 meanwhile, and the old
program's processor time had doubled too. The broadcast's gathering relay lasted 21 s, so a regression there is not ruled out. [On separate machines](second-run-on-240-machines.md) serving became cheaper.
