# sql31: some functions refused a quoted constant, or a date beside a timestamp

**Found by** an independent test of the SQL.

**How it showed.** `left(name, '2')`, `round(price, '1')` and `generate_series(began, '2024-04-01', step)` were 42883. So were `repeat`, `lpad`, `split_part`, `overlay` and `ntile`. PostgreSQL answers.

**Cause.** DataFusion's planner looks for a signature before typing has given such a constant its type.

**Fix.** A quoted constant in the place of one of these functions' counts is read as an `integer`. A series passes the planner with bounds of unlike types, and typing brings them to one.

**Tests.** `test_sql31_…` in `tests/bugs/test_needless_errors.py`.

**Cost.** None. Only statements that failed are changed.

**Second try.** None yet.
