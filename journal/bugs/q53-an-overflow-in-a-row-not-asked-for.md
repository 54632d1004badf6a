# q53: a row that no outer row asks for could overflow

**How it showed.** `(SELECT u.id * 1000000000 FROM u WHERE u.id = t.id)` was 22003 though only ids 1 and 2 were asked for. So
failed `make_date`, casts, the subquery's own conditions, and the items of a derived table that a join drops.

**Cause.** They were computed for all rows, before the join. q30 had fenced off only a list of functions.

**Fix.** [The error travels with its row](../deferred-errors.md), and is raised if an outer row asks for it.

**Test.** `test_q53_…` in `tests/bugs/test_sql.py`.

**Cost.** A column of errors beside each such value, and a `max` of it beside each such aggregate. A subquery's condition that
can fail is computed twice for the rows that pass, and no row group is skipped by it.

**Second try.** A subquery with a sort or an `unnest` still failed on rows that nobody asked for. The error now passes both,
as in x21. The kinds of [x24](x24-some-expressions-of-a-view-meet-hidden-rows.md) are computed for all rows, as in PostgreSQL
where it does not run the subquery for each outer row.

**Another try.** Twelve correlated subqueries with a sort, a limit, `DISTINCT ON` or `unnest` over a failing row raised the error
exactly where PostgreSQL does.
