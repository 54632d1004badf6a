# r6: some pivots were logged with counts of 0

**Showed.** A swap after a start over had `observed_rows` 0. A pivot that several small errors caused together
had `observed_bytes` 0.

**Cause.** `start_over`, `drift` and `watch_work` made triggers of default sizes. Spills were logged only from
a slice's first commit.

**Fix.** After a start over the trigger is the count that was furthest from its estimate. The other two give
the bytes of their join's columns. Spills are also logged from heartbeats and from recomputations.

**Test.** The two `test_r6_…` in `tests/bugs/test_core.py`.

**Also.** Starting over had no row, and gave the joins ids that `EXPLAIN` does not have. It is now a pivot of
its own (r11 says of which kind), and the joins keep their ids.

**Cost.** None.

**Second try.** 453 runs of TPC-H, TPC-DS and the freight joins under three lies, some with chaos or with no samples or footers,
made 4,170 pivots. Every version had its row and a known kind, and no count of rows lacked its bytes. No worker failed in them.
The simulator then found [a22](a22-a-pivot-logged-with-an-old-count.md).
