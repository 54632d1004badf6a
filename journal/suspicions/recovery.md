# Pivots, recovery and the log: what had only been suspected

| Suspicion | Verdict |
|---|---|
| A relay cuts partial groups by their states. | True, and fixed: [r1](../bugs/r1-partial-groups-cut-by-their-states.md). |
| Under a `LIMIT`, a file that is overwritten in place goes unnoticed. | True, and fixed: [r2](../bugs/r2-overwritten-file-under-a-limit.md). |
| A slice that is made again reaches its limit, and verdicts are given from its incomplete marks. | It no longer can. A slice that writes marks has a limit only if its count is steady, and then its first commit has sealed the exchange: [r3](../bugs/r3-shorter-slice-under-a-limit.md). The simulator's `limit_over_marks` draws this. |
| A spill in a recomputation, or in an attempt that is halted, has no row. | True, and fixed with [r6](../bugs/r6-pivots-logged-with-counts-of-0.md): `Planner::recommit` and `progress` log it. An attempt that spills and is gone before its next heartbeat still tells nobody. |
| Starting over has no row and no version, and gives the joins new ids. | True, and fixed: r6 and [r11](../bugs/r11-a-kind-that-scripts-do-not-know.md). |
| A pivot after a start over, or for several small errors, logs a count of 0. | True, and fixed: r6 and [p20](../bugs/p20-projection-logged-as-a-count.md). |
| `COPY … TO` one file cannot start over. | True, also of `EXPLAIN ANALYZE`, and fixed: [p33](../bugs/p33-an-export-could-not-start-over.md). |
| An owner that has been fenced still publishes its export. | True, and fixed: [p34](../bugs/p34-a-failed-export-was-published.md). |
| Twelve holders with damaged outputs, or twelve workers with no room to spill, end a read. | Not since [m2](../bugs/m2-twelve-full-workers.md), by reading `Run::failed`: each of those shuns one more worker, and such a failure is not counted. |
| A write fails while the other zone has over 16 workers and all are full. | Not since [m1](../bugs/m1-zone-of-many-workers.md). With 18 full workers in one of two zones, `CREATE TABLE AS` and `INSERT` succeeded. |
| A relay is never retired. | True, and fixed: [r10](../bugs/r10-relays-run-for-nobody.md). |
| No node raises its limit on open files. | See [stability](stability.md). |
| Healthy holders are called slow on an overloaded machine, so outputs are made again with no kill. | It costs time only, now that r1 is fixed. Whether it happens on separate machines was not tried. |

## The simulator's judges, read again

The changes since `2a11e0a` were read by somebody who had not made them.

- `rows.rs` is as strict. Every volatile expression of the older queries reads no column, and so is still drawn anew.
- `checker.rs` had become looser in four ways. Each is undone, and each had hidden a bug.

| It had come to | Now | That showed |
|---|---|---|
| Leave paid pivots out of the 27 that a join may have | All count, as in `2a11e0a`. A join with few changes may have fewer. | [a26](../bugs/a26-reorders-that-called-for-each-other.md) |
| Pass two swaps for equal counts, if their reasons named different things | Equal figures are no news, as in `2a11e0a`. | [a27](../bugs/a27-sides-changed-back-for-the-same-count.md) |
| Forget a join's past when its query starts over | Its pivots and paid changes go on counting, and a start over needs a fault. | [a28](../bugs/a28-starting-over-renewed-the-allowance.md) |
| Excuse a 40001 after two strikes in any query with a limit | Only an order or a volatile call does, as in `2a11e0a`. | [a29](../bugs/a29-a-limit-that-is-never-reached.md) |

A start over still forgets on which counts a join has changed sides. It puts the join on its first sides, so the same swap again is no change back.
The judge of `2a11e0a` forgot that and all else, since joins then got new ids. `checker/tests.rs` shows the judge made-up logs that it must condemn.
Somebody who had not made this change then compared it with `2a11e0a`, and found it at least as strict.
