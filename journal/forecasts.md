# How long will a query take?

**The problem.** The shell's bar counted the slices known so far, so a join that multiplied its rows stood at 90% for minutes. The scheduler already ranked queries by an estimate
of their remaining work. But that priced only joins and shuffles, and a running stage only by its committed slices.

| Option | |
|---|---|
| A second estimate, for users | Two estimates would disagree, and only one would be measured. Not built. |
| Extrapolate from the rows read | It knows nothing of the stages to come. Not built. |
| **One walk over the remaining plan, for the rank and the forecast** | Chosen. |

The walk starts from the rows that the running stages are on course for, and carries them on by the estimates. It gives each step a price in slot time. A running stage's time left
follows from its own attempts, also uncommitted ones. Later stages have their prices, times the geometric mean of how this query's stages and the cluster's last 32 compared with theirs.
The plan is walked when a stage begins or ends, and otherwise at most every 20 ms. A scheduling step only subtracts the time used. The wall time, which looks at all open queries, is computed when somebody asks.

The prices were fitted by hand to `system.query_steps` of a release build, over TPC-H and the keys, nulls, groups and music suites at scale 2, and clicks and warehouse at scale 1.
They know widths and the sizes of hash tables. They do not know what an expression costs, which is learnt only once its stage runs.

**Views that hide rows.** A forecast follows from counts of hidden rows, so such a view's reader gets none, and no budget parks their query for one.

## Measured, and the aim that is missed

The aim is a factor of 1.5 at a quarter of the time, for nine queries in ten. `benchmarks.forecasts` at scale 1 to 3, on one worker of one slot and an unoptimised build, had 4 of 12 queries of over 2 s within it, and one at the edge. It reached only the first queries of each suite.
The errors ran from 0.79 to 2.83, and ten of the twelve forecasts were too long. No query showed over 69% in the first half of its time. A release build, larger tables and more workers were not measured.

What stands in the way is the price of the stages that have not begun. On a new cluster the forecast falls by half when the second stage begins. The prices were fitted before joins and shuffles became faster, and should be fitted again, by a program.

In the timed simulator, with the same arrivals, twelve equal joins in place on 240 workers end after a median of 8.6 s, where they took 14.2. The peak hour on 16 workers is as before: a p99 slowdown of 2.8 against 2.7.
There `Star` gains (10.0 to 4.7) what `History` loses (2.9 to 4.9). They are equally long, and `History` used to be taken for shorter.

## Turns for memory, which lost

Commit `97781e5c` had long queries take turns for the memory of their broadcasts, as they do for the disks. Of eight staggered broadcast joins on two workers of 256 MiB, one or two were still refused their table, against two without it,
and none ended sooner. The newcomer outranks the holders, whose attempts are set aside and keep their tables until they end. To help, a refused query would have to wait for them, where it now pivots to a shuffle. It was reverted.
A refusal fails no query: `tests.checker.crowd` met no `53200` among about 2,000 queries, with up to 300 open.
