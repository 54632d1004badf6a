# Which buckets are hot?

**The problem.** [On 999 machines](on-999-machines.md) one ordinary query held the coordinator for 88 s and took 7 GiB, because the planner split 3,583 of 4,096 buckets.

**Cause.** A writer reports a bucket that has over a 64th of its output. With many slots most outputs are small, and in one of 50 rows every row does. The planner took
a bucket that *any* output had reported for a hot one. Reported on both sides, it was taken for one key whose rows multiply. The slicer then listed every output for every such bucket.

| Option | Verdict |
|---|---|
| Writers report only from 256 rows on | Not built. It misses a hot key that is spread over thousands of small outputs, and small tables would no longer exercise the split under `pivot_chaos`. |
| Split at most 64 buckets | Not built. By arithmetic, with Zipf's law and 7,680 slots the 65th key still has about eight slots' share of the stage. |
| **Judge the sum of the reports against the whole exchange** | Chosen. A bucket is hot if it was reported with over three times the mean bucket, by rows or by bytes. |

The judgement is made once, where outputs are added to an exchange. So the split, the cutting of a shuffle, giant windows and the estimate of a slice's size all see the same few buckets.

`planner/src/tests/hot_buckets.rs` joins 400 million unique keys a side on 240 workers of 32 slots, with half of the outputs at 50 rows:

| | Before | After |
|---|--:|--:|
| Buckets split, with no skew | 4,096 | 0 |
| With one hot key | 4,096 | 1 |
| Seconds for both tests side by side, barely optimised, on a busy machine, one run | 101 | 0.14 |

On real processes, 32 workers of 32 slots on one machine, a shuffled join of 8 million unique keys out of a billion rows a side had 4,096 buckets split at `b99ac9aa`. Other queries
stalled for 20 s, and the coordinator took 2.5 GiB. At `482d4eb4` nothing is split, the join takes 0.8 s, the longest stall is 0.1 s, and the coordinator takes 139 MiB. Each is one run.

**Still open.** A bucket that is hot on both sides is taken to multiply, even if its hot keys differ. Buckets that are truly hot are the subject of [bounded planning](bounded-planning.md).
