# sql29: a derived table's nested subquery fails on a row that the outer `WHERE` drops

**Found by** an independent test of the SQL.

**How it shows.** An item whose subquery has another, an outer join or a `UNION` is 22P02 for a row that is left out. PostgreSQL answers.

**Cause,** a guess. These shapes read the outer rows a second time, and the filter does not reach that copy.

**Open.** Not tried, for lack of time.

**Test.** `test_sql29_…` in `tests/bugs/test_needless_errors.py`, which is expected to fail.
