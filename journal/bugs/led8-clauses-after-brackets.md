# led8: `OFFSET` or `ORDER BY` after brackets came after the `LIMIT` inside

**Found by** an independent test of earlier testers' leads.

**How it showed.** `(SELECT … ORDER BY k LIMIT 10) OFFSET 8` had 2 rows, and has 10 in PostgreSQL.

**Cause.** Outer clauses were merged only into a query that had none.

**Fix.** Each is merged, unless one is given twice. PostgreSQL refuses that, and here it still applies to the result.

**Cost.** None.

**Tests.** `test_led8_…` in `tests/bugs/test_rewrites.py`.
