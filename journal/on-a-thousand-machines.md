# The brief's test on a thousand machines

## The questions

[240 machines](packs-and-holders-on-separate-machines.md) have answered what they can. These need all 1,000, since they depend on the slowest machine of so many, on how many peers a worker calls, and on the coordinator:

1. Do the five joins end in 12 s, with 70% of the efficiency of 16 machines? Is any of the 30 joins stopped, or slowed by over 1.3 by false statistics?
2. Is a shuffle within twice its limit, and does `auto` take the best route?
3. Does the peak hour end with no failure and a p99 slowdown of 2, and what do 200 long queries and faults do?
4. Does loading take at most 1.5 times as long as on 16?

The steps for the 30 joins, the long queries and the faults in the peak hour have never run on separate machines, and a mistake on 1,000 costs an hour of all of them. So 16 machines first show whether they work, and how long each takes.

They work. With `394d83fa` the 30 joins took 172 s on 16 machines, and all but `21_cycle` ended within their 30 s. Its triangles grow faster than the scale, since the depots do not grow.
False statistics slowed `13` 2.4 times, `17` 1.6 times and `29` 1.4 times. The peak hour's p99 slowdown at 60% of capacity was 2.3, and 3.4 with a crash, a pause and a partition.
Of 200 long queries, 122 ended in the 120 s that they were given, with the slots 94% busy. Six of 302 queries passed 30 s while 16 clients measured the capacity, so that step needs a longer limit.
