# a15: a reorder that gave up an exchange could go unlogged

**Showed.** About one `pivot_chaos` seed in fifty changed the order of two joins with no row in the log and no
new version.

**Cause.** The pivot named a join of the work that it gave up. That join had finished and left the plan, so
`apply` found nothing to record.

**Fix.** `apply` also looks in the replacement, and fails the query if a join that it should record is in
neither.

**Test.** `test_a15_…` in `tests/bugs/test_pivots.py`.

**Cost.** None.

**Second try.** 453 runs of TPC-H, TPC-DS and the freight joins under three lies, some with chaos or with no samples or footers,
made 4,170 pivots. Every version had its row and a known kind, and no count of rows lacked its bytes. No worker failed in them.
