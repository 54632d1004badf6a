# r11: starting over was logged under a new kind

**Showed.** The fix of r6 added `start_over` to the values of `system.adaptations.kind`, which scripts rely on.

**Fix.** It is a `reorder_joins` that names no join, since it puts all of them back in their first order. A query that
has not pivoted yet keeps its plan and its version, and has no such row.

**Test.** The first `test_r6_…` in `tests/bugs/test_core.py`. **Cost.** None.

**Second try.** 453 runs of TPC-H, TPC-DS and the freight joins under three lies, some with chaos or with no samples or footers,
made 4,170 pivots. Every version had its row and a known kind, and no count of rows lacked its bytes. No worker failed in them.
