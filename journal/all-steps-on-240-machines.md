# All steps of the scale benchmark, on 240 machines

## The questions

The run on 1,000 machines waits for a clean [rehearsal](rehearsal-at-full-size.md), and that of `45270375` was not. No query hung the coordinator, but three steps passed 20 ms, `18_empty_side` wrote 400 times as much for each slot
as on 16 workers, two joins could not be judged, and 200 queries filled 82% of the scheduling thread. Nor had 240 machines answered all that they can:

1. Is the regression of `03` gone, and do the five joins keep 80% of the efficiency of 16 machines? Do shuffles come nearer their limit?
2. Is any of the 30 joins stopped, or slowed by over 1.3 by false statistics?
3. What is the p99 slowdown at 60% of capacity, calm and with faults? Do 200 long queries keep the workers busy?
4. Does the same hold on machines of eight cores, as the user's nodes have many?

The steps for the 30 joins, the long queries and the faults in the peak hour had never run on separate machines. So 16 machines first showed whether they work, and how long each takes.

They work. With `394d83fa` the 30 joins took 172 s on 16 machines, and all but `21_cycle` ended within their 30 s. Its triangles grow faster than the scale, since the depots do not grow.
False statistics slowed `13` 2.4 times, `17` 1.6 times and `29` 1.4 times. The peak hour's p99 slowdown at 60% of capacity was 2.3, and 3.4 with a crash, a pause and a partition.
Of 200 long queries, 122 ended in the 120 s that they were given, with the slots 94% busy. Six of 302 queries passed 30 s while 16 clients measured the capacity, so that step needs a longer limit.
