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
