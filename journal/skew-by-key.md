# Skew by key

## The problem

`09_late_skew` took 144 s on 512 machines and 20 s on 16. Most of that came from [false alarms](false-alarms.md), but each core also did 47.5 s of work against 12.7.
[A hot bucket grows with the cluster](many-workers.md#a-hot-bucket-grows-with-the-cluster): on 512 its build side has three million rows, and each of
its slices fetched them from every worker and built them again, to find one.

## Options

| Option | Outcome |
|---|---|
| Route hot keys to buckets of their own as they are written | Not built. The stuck parcel is only in the last files, and outputs of one exchange would disagree on where a key lies. |
| A `Selection` of hashes, applied by the holder | Not built. It reads the hot rows twice as well, and on the thread that serves everybody. |
| Broadcast the hot keys' partners | Not built. It needs a way back if they are many. A hot bucket's task can already spill and write marks. |
| **An operator that filters by hash, and the joins that we had** | Chosen. The exchange and the scheduler did not change. |

The sketches could not name the keys: they know single columns, and the probe side of a last shuffle has none. So each writer samples the hashes that it routes by.

## Measured

Only in the timed simulator, with `timed stages 1000 24000000 1`. A tenth of the rows have one key.

| 1,000 workers | By bucket | By key |
|---|---|---|
| Seconds | 25.05 | 25.09 |
| A worker's busy seconds | 14.55 | 13.79 |
| A worker's MB sent | 565 | 574 |

The same join without a hot key takes 22.8 s, 13.46 busy seconds and 529 MB. **So the hot key's extra work falls by two thirds, but neither the time nor the bytes do.**
Probably hot slices go to whichever worker is free, while their holder is busy. The ordinary buckets are one wave
of 15 s, which ends with its slowest task either way. It has not run on separate machines.

## Cost

The hot rows are decoded and hashed once more, where they lie. That is dearer than rebuilding a small bucket, so the split is by bucket up to some dozens of workers.
A key that is frequent on both sides is also still split by bucket. A join that was split by key is not put together again for a new order.

NULL keys needed nothing new. Scans already drop those that cannot show, and the kept ones are a hot key. But a key of several columns, of which one is NULL, is still shuffled.
