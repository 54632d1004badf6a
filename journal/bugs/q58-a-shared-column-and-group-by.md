# q58: the shared column of `USING` is not grouped by a side's own column (open)

**How it showed.** With an `int` on the left and a `bigint` on the right, `SELECT id … LEFT JOIN … USING (id) GROUP BY
t.id` is 42803. So is a `FULL JOIN` grouped by both sides. Before [the binder](../binder.md) the first was answered for
some names of the tables and refused for others, so the binder broke some such queries. The second was refused then too.

**Cause.** By the message, the shared column is there a column of its own, and not an expression of the sides.

**Fix.** None. It was found in a second try at q11 and q28, and no fix was tried. `GROUP BY id` works.

**Test.** `test_q58_…` in `tests/bugs/test_sql.py`, expected to fail.
