# Scans of striped tables on many workers

## The problem

On [240 machines](second-run-on-240-machines.md) a join in place that needs 3.8 s of each core took 12 s. Its attempts committed at an even rate, and the coordinator used 1.2 ms of processor for each.

**The first guess was wrong:** that the coordinator was the limit. With 240 real workers on one shared machine, a join of two striped tables in 1,700 attempts cost the scheduling thread 0.12 ms an attempt,
heartbeats included, and the other threads 0.3 ms. An idle coordinator used 0.18 cores for heartbeats. The scheduling thread's largest cost was its search for a holder.

## The causes

| | Cause | Now |
|---|---|---|
| 1 | Windows were cut at 1/2, 1/4, 3/4, 1/8 and so on of the table. A load goes round the disks eight times, so eight windows in a row lay on the same disks. | A window's place in its run follows the golden ratio, and it is no longer than its homes are worth. |
| 2 | Cutting stopped at three waiting slices a worker, even if a few workers held them all. | It goes on, up to 32, while a worker is idle for want of its own. |
| 3 | The search saw the 64 least loaded workers, so 64 idle ones with no slice hid all others. | Beyond 64 workers, each is asked when it gains room or a slice. |
| 4 | A worker that took over a slice of a load kept the file, off its stripe. | The file goes to the stripe's disk. |
| 5 | Each load dealt to whoever served just then, so one absent worker moved the stripes of many. | The last ring is kept while at most one worker in 32 differs. |

No test had shown the first three, because the simulator's tables dealt their files out in turn.

## Measured

`timed stripes WORKERS 100000000 1`: a scan with a broadcast join, of 8.5 s for each uneven simulated machine. One seed, two runs. The simulated coordinator takes no time.
The changes were measured only together.

| Workers | Seconds before | After | MB sent by a worker before | After |
|---|---|---|---|---|
| 16 | 8.4, 9.1 | The same | 36, 63 | The same |
| 240 | 23.7, 24.5 | 10.6, 11.2 | 183, 261 | 11, 12 |
| 1,000 | 57.9, 58.0 | 11.1, 12.0 | 357, 383 | 11, 18 |

On 1,000 the scheduler's real time for a task fell from 101 to 70 µs, with the naming of its files. A scan of a fifth the size gained nothing: 2.6 and 2.9 s before, 2.8 and 2.9 after.

Two tables were loaded on 70 real workers, each with another worker slowed five times, and with one killed between the loads. In one run each, the keys that had a disk
with both tables rose from 66% to 98%, and those with the same two disks from 52% to 96%. A file that another worker writes now crosses the network once more.

## Tried for the end of the stage, and not kept

500 simulated workers with 4.3 s each, over four seeds.

| | Median seconds | Worst | MB sent by a worker |
|---|---|---|---|
| As it is | 5.99 | 8.15 | 11.6 |
| No slice leaves holders that are merely busy | 6.11 | 6.86 | 5.0 |
| Only idle workers take one, from the disk furthest behind | 6.20 | 8.64 | 6.6 |
| The same, and at once if that disk has over three waiting | 6.01 | 7.09 | 12.3 |
| Twelve slices ahead, which makes 8 a worker in place of 10 | 6.01 | 7.11 | 11.0 |
| A holder helps a fellow who is over one slice behind, not two | 5.84 | 7.42 | 10.6 |
| Slow holders keep their slices | 5.98 | 8.17 | 11.8 |
| Slow workers queue no second task near the end | 5.88 | 7.95 | 9.9 |

All are within the seeds' spread. "Read fewer files from afar at the end of a wide scan" built the third, with slices that shrink less. It saved no time, and
`uneven_machines_and_a_hot_key_raise_no_false_alarm` then saw three outputs of healthy workers given up. That was not traced, and the commit was taken back.
Calm runs on real machines have given up outputs too, so that test may pass narrowly.

## Open

- A scan still takes 1.3 to 1.6 times a worker's mean work. A small one has at least eight slices a worker, one for each lap.
- The ring is in one coordinator's memory. After a restart, or on another coordinator, it is made anew from those who serve. A worker that has no place in it gets no stripe.
- A slice that joins in place is placed by its scanned table alone. Whether it leaves its holders still goes by a timeout, and not by cost.
- Each task of a write is sent the list of all disks.
