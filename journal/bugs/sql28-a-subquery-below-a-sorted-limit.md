# sql28: a subquery in the select list failed on rows that `ORDER BY … LIMIT` leaves out

**Found by** an independent test of the SQL.

**How it showed.** `SELECT (SELECT credit FROM customers WHERE id = ref::int) FROM notes ORDER BY note LIMIT 2` was 22P02 for the third row. PostgreSQL answers.

**Cause.** The select list lies below a written sort, so its subquery was joined to all rows.

**Fix.** If the list has a correlated subquery, the sort and the limit go below it, and the order is restored above, as for a derived table.
That is not done if a key has a subquery or is volatile, or inside another subquery that can see outer rows.

**A wrong guess.** A subquery's list of outer columns is empty once it is typed, so the first attempt changed nothing.

**Tests.** `test_sql28_…` in `tests/bugs/test_needless_errors.py`.

**Cost.** The chosen rows are sorted a second time. Not timed.

**Second try.** It found [sql39](sql39-an-unread-column-of-the-top-rows.md).
