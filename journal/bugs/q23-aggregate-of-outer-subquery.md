# q23: an aggregate of a subquery of outer columns was computed inside

**How it showed.** `SELECT (SELECT max((SELECT t.a))) FROM t` had six rows for one.

**Cause.** The check for aggregates of outer columns did not look into subqueries.

**Fix.** The references that leave each subquery are known to [the binder](../binder.md), and the check counts them. The
query is refused, as its plain form is.

**Test.** `test_q23_…` in `tests/bugs/test_sql.py`.

**Cost.** It is 0A000, and not answered.
