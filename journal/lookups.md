# Lookups as one task, and prepared plans

**The problem.** Processor time of a lookup, in milliseconds, on a release build of `59bb55a1` with five workers and
stored tables of scale 3, from the threads' own counters over 200 runs each:

| | Sandbox | Rest of the coordinator | Workers' tasks | Workers' other threads |
|---|---|---|---|---|
| `track_a_parcel`, two tables | 2.3 | 5.1 | 4.3 | 2.8 |
| `quote_a_lane`, four small ones | 3.2 | 5.4 | 3.3 | 2.6 |
| `explain_an_invoice`, four large ones | 3.4 | 9.5 | 8.2 | 7.3 |

The last was seven stages, with a sample of each table that was then read again, and a synced write for each pivot.

## One task

| Design | Why not |
|---|---|
| The planner runs on the worker | Workers would link it, and pivots would leave the log. |
| The stages of plan version 1 are sent together | That plan is the worst one under false statistics, and has no runtime filters. |
| Cheaper stages: no sample, and one slice | It keeps the round trips and the pivots. |
| **The joins keep their tree, and the side with the key is read first** | Built. |

Only the last was built. Each join builds from the side that a key reaches, and its keys filter the other. That
reaches every table through a filter, whatever the tree's shape, so it needs no statistics and no new rule of legality.

Whether a large table can be skipped by a join's key is asked of its bounds, with a value from its middle.

**Handing over.** We first meant the task to finish with no rows and a flag. But a page that is computed again could
then give up where the first attempt had not, and lose its rows. So giving up is a failure, which is journaled, and a
lookup that has committed is computed again without limits. The simulator gives up at random to hold us to that.

**What it costs.** A hot key wastes up to 1.5 million scanned rows or 16,384 joined ones. The task runs where its first
table's file is, and reads the others' pages over the network. It names every file that a key might lead to, so a
query over more than 64 files runs as stages. Such a query has no rows in `system.adaptations`, and the console's
graph shows no counts for it.

## Prepared plans

In a profile of the sandbox, binding and optimizing were 37% of its time. The rest was parsing twice, copying the
session's state, and lowering. So a cache of optimized plans in each sandbox would have saved little, and we keep
lowered plans in the coordinator.

Parameters are bound as literals, and the optimizer folds those. Planning with a marker and replacing it afterwards
gives wrong answers: in `(SELECT id FROM t UNION ALL SELECT 6) WHERE id = marker` the second branch is folded away. So
the optimizer sees a placeholder, and a plan is kept only if each ends up as `integer column = key` in a scan. For the
same reason no comparison of two plans can show that `now()` was not read, and the code that reads it says so. Such a
query is planned at each run.

A plan holds while the catalog gives the same answers to the sandbox's questions, which are asked again at each run.
That also pins the snapshot and lists external folders. Any insert drops the plan.
