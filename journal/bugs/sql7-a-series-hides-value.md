# sql7: a series without an alias hid an outer column called `value`

**Found by** an independent test of an analyst's SQL.

**How it showed.** `ARRAY(SELECT value FROM generate_series(1, 3)) FROM cargo` gave `{1,2,3}` for `{7,7,7}`.

**Cause.** The series had DataFusion's name for its column.

**Fix.** A statement that reads `value` is first planned with PostgreSQL's name, and with DataFusion's only if that fails. `SELECT *` still calls the column `value`, which the docs now say: programs read that name from results and from the tables that they make.

**Cost.** A statement that does read the series as `value` is bound twice.

**Tests.** `test_sql7_…` in `tests/bugs/test_rewrites.py`.
