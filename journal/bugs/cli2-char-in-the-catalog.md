# cli2: the catalog called a `char(n)` column `text`

**Found by** an independent test of the clients.

**How it showed.** DuckDB and `postgres_fdw` took its padding for content, and lost rows in joins and filters.

**Cause.** `pg_attribute` went by the Arrow type alone, and `RowDescription` also by the declared one.

**Fix.** Both ask one function. `format_type` and `information_schema.columns` show the width.

**Cost.** None. A `varchar` is still `text` in both places, which loses no row.

**Tests.** `test_cli2_…` in `tests/bugs/test_kept_values.py`.
