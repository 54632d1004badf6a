# q93: `INSERT INTO t (VALUES …)` was a syntax error

**How it showed.** So were `INSERT INTO t (WITH …)` and `INSERT INTO t ((SELECT …) UNION (SELECT …))`.

**Cause.** The parser takes a bracket after the table for the list of columns, unless `SELECT` follows it.

**Fix.** It is handed a list with a mark in it, which is taken out of the tree. Brackets around `VALUES` are dropped, so that `DEFAULT` works.

**Test.** `test_q93_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Brackets around `VALUES`, `WITH` and unions, with `ORDER BY` behind them, and a column that is called `values`, were as in PostgreSQL.
