# q135: a constant lost its fraction beside a `timestamp(0)` that a cast had widened

**How it showed.** `s::timestamp IN ('2020-01-02 10:00:00.5', …)` found the row of 10:00:00. So did `s::timestamp >= timestamptz '… 10:00:00.5'`.

**Found by** a tester, in the second try at k62. It was so before that fix.

**Cause.** DataFusion moves a cast from the column to the constant, which cuts that short. Our guard knew only one cast, in a plain comparison.

**Fix.** It follows any chain of casts. Where a value meets several constants, of which one is not whole, its cast is hidden from DataFusion.

**Test.** `test_q135_…` in `tests/bugs/test_coarse_times.py`.

**Cost.** Such a list skips no row group.

**Second try,** by a tester. About 2,300 statements, 23 forms of a coarse timestamp under casts against lists, ranges, arrays, rows, `CASE` and subqueries, agreed with PostgreSQL wherever it answers.
