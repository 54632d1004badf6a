# sql50: an item's alias hid a table's row

**How it showed.** `SELECT name AS depot, to_jsonb(depot) FROM depot` gave `"Hull"`, and not the row.

**Cause.** The row was tried only if the name meant nothing else, and an earlier item's alias is something else.

**Fix.** The order is a column, a table's row, and then an alias. So what PostgreSQL accepts has its meaning.

**Test.** `tests/everyday/postgres.txt`.

**Cost.** None.
