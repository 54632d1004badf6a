# q23: an aggregate of a subquery of outer columns was computed inside

**How it showed.** `SELECT (SELECT max((SELECT t.a))) FROM t` had six rows for one.

**Cause.** The check for aggregates of outer columns did not look into subqueries.

**Fix.** At first it was refused, as its plain form was. Now [the binder](../binder.md) binds such a call in the query whose
columns it reads, and the subquery refers to its result.

**Test.** `test_q23_…` in `tests/bugs/test_sql.py`.

**Cost.** The operands of an aggregate in a subquery are bound twice.

**Second try.** Twenty-four forms, in every clause, nested, and beside windows. None was wrong. `grouping()` in a
subquery, and such a subquery repeated under `DISTINCT … ORDER BY`, were errors.
