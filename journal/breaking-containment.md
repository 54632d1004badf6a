# What was left to break, once statements were contained

[The workers' budget](enforced-budget.md), [sandboxes](sandboxes.md) and [each user's limits](user-limits.md) were
fuzzed with one call at a time, by a few clients. We then attacked with many statements of one user, and with the
code that still runs in the coordinator. Workers had 256 MiB, on a machine with a load of 40 to 60, so waits are rough.

| Attack | Before | After |
|---|---|---|
| A join on 1,000 computed keys, 25 kB of SQL | We killed the coordinator at 5 GiB. | The planner now copies less. With 2,500 keys, `54001`. |
| A file of 1.3 MB, with 20,000 columns in a group whose name has 1 MB | The same | `54000` |
| 16 clients, each with a row that is 1 GB as text | The same | `53200`, and a peak of 1,883 MiB |
| A file of 300,000 columns | It kept a core busy after its timeout. | `54000` |
| 8 casts of a text of 10 MB to an integer | A catalog of 115 MiB, and 76 MiB of log | Errors of under 8 KiB |
| 20 queries in long calls, or 3 whose tasks take minutes | Another user waited for as long as they ran. | That user goes on. |

768 queries, of 48 forms over 16 kinds of view, behaved as on a table of only the visible rows, but for
`TABLESAMPLE`, which no view takes. No worker passed 235 MiB.

## Options

These were decided by argument.

| What | Options | Chosen, and why |
|---|---|---|
| Ordering joins | Limit a join's keys; order in the sandbox; **run it under the allocator** | The keys are one way of many to a deep plan. The sandbox lacks the lists of files. The planner shares nothing, so it can be unwound, and the allocator's check also notices a cancel. |
| Footers | Check for long paths; **the allocator again** | A check finds one trick. The limit grows with the file, so an honest footer has room. |
| Rows for clients | Make conversions wait for memory; refuse any beyond the sum; **refuse large ones, and end unread ones** | A client that never reads would keep the others waiting. Refusing all would fail 200 honest clients under one name. |
| Endless tasks | End a task to make room; treat long tasks as stalled; **keep one place for another user** | Ending loses work, and honest tasks are long too. The place changes nothing while one user is alone, or many share a worker. |

## What we got wrong

- "A long call keeps nobody waiting" had been tested with one query. Each further query looked short, was
  given the room beside the others, and kept it.
- It needed no long call. A worker takes a bounded number of tasks, and a few ordinary queries held them all.
- We first gave the ordering 10 s. A join of 30 tables on 250 keys each then passed, and kept another user waiting
  for 10 s on the scheduler's thread. `EXPLAIN` of 250 tables took the coordinator 0.1 to 0.5 s of processor time, so it is now 2 s.
- We expected a clique of 200 tables to be the planner's worst case. It was two tables.

[What is still open](../docs/sharing.md#where-sharing-falls-short) is listed with the limits.
