# q58: the shared column of `USING` was not grouped by a side's own column

**How it showed.** With an `int` on the left and a `bigint` on the right, `SELECT id … LEFT JOIN … USING (id) GROUP BY
t.id` was 42803. So was a `FULL JOIN` grouped by both sides. [The binder](../binder.md) had broken the first.

**Cause.** There the shared column is computed, as a column of its own, and the groups did not have it.

**Fix.** It is computed again from the groups, if they have what it is made of. A `coalesce` that spells it out means
the same column.

**Test.** `test_q58_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** `LEFT`, `RIGHT` and chains of `FULL` joins held under `HAVING`, `ROLLUP`, `grouping()` and a window.
