# sql29: a derived table's nested subquery fails on a row that the outer `WHERE` drops

**Found by** an independent test of the SQL.

**How it shows.** An item whose subquery has another, an outer join or a `UNION` is 22P02 for a row that is left out. PostgreSQL answers.

**Cause.** Such an item reads the outer rows a second time, and the filter did not reach that copy.

**Fix.** A condition sinks below a select list that has a subquery before the subquery is turned into joins, so both copies have it.

**Test.** `test_sql29_…` in `tests/bugs/test_needless_errors.py`.
