# q38: `CREATE TABLE AS` dropped `varchar(n)`

**How it showed.** A longer text was stored.

**Cause.** Only listed columns had lengths.

**Fix.** `declared.rs` follows each column of the query to its table or its cast, and copies the length and the padding.

**Test.** `test_q38_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Joins, groups, views and `INTERSECT` kept the length. Choices and subqueries did not: q76. `EXCEPT` keeps its
left side's, and a reference in `LATERAL` none, both unlike PostgreSQL.
