# x23, L24: time and the metrics tell how much a view hides

**How it showed.** A view shows one row, whatever is below it. The bytes that `/metrics` counts during its reader's query
grow with the hidden table, and so does the query's time. Neither shows a value.

**Cause.** Hidden rows must be read to be left out, and that takes time and memory.

**Fix.** The bytes, pivots and attempts of such a query are left out of the metrics of coordinators and workers. A worker learns
which query that is from the first byte of its program.

**Tests.** `test_x23_…` in `tests/bugs/test_admitted.py`, and `tests/test_hidden_metrics.py`.

**Cost.** Those metrics no longer show all that analysts do. An administrator finds the rest in `system.queries`.

**The time stays,** as a limit in [the docs](../../docs/row-security.md#what-is-not-hidden). Each such query would have to take as long as it could for any
contents of the hidden tables, whose size has no bound. Memory, running tasks and busy seconds tell no more than the time does.

**Second try,** by a tester. It held. The reader of a hiding view got no row of `system.query_steps`, `query_stages` or `query_workers`, where an administrator got some. Its `EXPLAIN ANALYZE` had no profile, and
`system.queries` and the console's API had no cost. On the coordinator, only the counts of queries and of streamed rows, and times, moved in `/metrics`. Workers' metrics were not tried again.

**What is left** is shown by `test_x23_…` in `tests/bugs/test_open_limits.py`, with `-m long`, which is expected to fail.
