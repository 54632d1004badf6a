# q7: a correlated subquery drew once for equal outer values

**How it showed.** Six rows had five UUIDs.

**Cause.** A subquery is evaluated for the distinct outer values, or once in all if its correlation can be lifted.

**Fix.** If it is volatile where it depends on the outer row, each outer row gets an identity, which joins the domain.
The volatile call stays above that join.

**Test.** `test_q7_…` in `tests/bugs/test_sql.py`.

**Cost.** Such a subquery does its work for each outer row, and the outer rows are kept for two readers. Not timed.

**Second try.** `random()` in a `LATERAL` and in a scalar subquery was drawn for each outer row, also for equal ones.

**Second try.** A row of `VALUES` or a branch of a union that does not itself read the outer row still drew once. It now
draws for each.
`WITH ORDINALITY` drew its list twice, once for the items and once for their number. It now computes it once.

**Review of a changed test.** The fuzzer of statements now passes the column that such a subquery reads through `OFFSET 0`, since PostgreSQL draws only once
for a constant. The judge and the counts are as strict. The shape is narrower: that subquery no longer reads a join's column directly.
