# sql31: some functions refuse a quoted constant, or a date beside a timestamp

**Found by** an independent test of the SQL.

**How it shows.** `left(name, '2')`, `round(price, '1')` and `generate_series(began, '2024-04-01', step)` are 42883. PostgreSQL answers.

**Cause,** inferred. A series' bounds get one type only if its step is written as an interval. The other calls give a quoted constant no type.

**Open.** Not tried, for lack of time.

**Test.** `test_sql31_…` in `tests/bugs/test_needless_errors.py`, which is expected to fail.
