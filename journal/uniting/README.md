# Uniting the fixes of 18898b89 with the features of b99ac9aa

**The problem.** Two lines had grown from `3936fd77`. One had some 300 fixes and was released. The other had the speed, joins in place, changes of rows,
schemas, loading and the gateway. A cherry-pick gave about 700 conflicting hunks in 251 files. The greater danger was in what did not conflict:
each new path had been written without the rules that the other line was adding.

**The method.** The features' structure was kept, and the fixes' rules. No file was taken whole unless the other line's only change to it was a thing
that had been built twice. The cherry-pick was committed with its markers (`b9eaf359`), so that each resolution is a commit that can be read.
The commits from there to `c15e255b` do not all build: skip them in a bisection.

The files beside this one have each area's decisions. This one has the planner, the exchange, the transport and the worker.

| Where the lines met | Decision | Test |
|---|---|---|
| A series keeps its order, and scans are now cut on demand and spread | A series is cut at once and in order. Its small first slice stays, since it is always a prefix. | `the_slices_of_a_series_follow_each_other` |
| Pages of 64 MiB | The new count of a scan's slices has the same floor. | `run2_a_slice_of_a_wide_answer_is_at_most_a_page` |
| Two orders to await a late holder | The one that lists all holders stays. It waits in the call, and so also covers routes and detours. | `n14_a_read_waits_for_a_silent_holder_only_while_it_is_told_to`, on the order that stays |
| One line failed a query that a worker evicted, and the other asked it to make room and pardoned it | A heartbeat has two lists. A query that fills a disk may go on. One whose outputs fill the worker's memory must fail, since none of that can be given up. A pardoned query counts as having made room only when it gives something back: otherwise the attempts that wait for the room would retry at every heartbeat. | `a_pardoned_query_has_made_room_only_when_it_gives_something_back`, `sec9_a_query_whose_manifests_outgrow_the_worker_is_evicted` |
| A recursion's later rounds are added to a window's input, and windows can now be divided | A window that is ordered by rounds is not divided, nor finished where its keys lie. By reading: no failure was provoked. | The tests of endless recursions |
| A giant window's second, narrow copy was built twice | The one that makes no copy unless a wide column only passes through. | The tests of giant windows |

## Second readings

- `test_a_drain_under_a_busy_reader_…` now has an answer of 253 MB, not 303. Its scene waits until all is spooled, which a coordinator no longer does beyond 256 MiB for a client
  that does not read. The fault, its moment and the assertions are the same, and the spool that is being freed is as large as one can be. A drain while pages still wait on their workers is another scene.
- A coordinator that has been started again has its old epoch closed after 4 s, not 10. It goes through the same closing, which fences a coordinator that was only paused, so the wait decides only how soon files can go.

[The rest](second-reading.md) has its own page.

## What it cost

Nothing that stands out. The 30 freight joins at scale 10, stored, on four workers of three cores, on a quiet machine of 32 AMD EPYC cores, in turns:
`scripts/python -m benchmarks.compare freight --scale 10 --engines stored --repeats 3`. Each figure is a sum of medians, and every answer was right.

| Seconds | Run 1 | Run 2 | Run 3 | Median |
|---|--:|--:|--:|--:|
| `b99ac9aa` | 3.60 | 3.46 | 3.50 | 3.50 |
| United, `c15e255b` | 3.58 | 3.32 | 3.63 | 3.58 |

That is 1.03, against an aim of 1.1. The lookup, `22_point_lookup`, went from 15 to 19 ms to 20 or 21. The fixes put a check of the catalog before each read,
which is the likely cause, but it was not profiled.
