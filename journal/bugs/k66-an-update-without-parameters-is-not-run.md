# k66: a prepared update without parameters was confirmed, and never run

**How it showed.** Over Flight SQL, Arrow's JDBC driver was told that each `INSERT`, `CREATE` and `SET` without a `?` had succeeded, and nothing
had happened. So was ADBC, for a prepared `execute_update`.

**Found by** a tester of the clients and connectors.

**Cause.** Where there is nothing to bind, both drivers send a batch of no columns and no rows. A statement ran once for each row.

**Fix.** With no rows of values, a statement that has no parameters runs once. One that has some still does not run.

**Tests.** `test_k66_…` in `tests/bugs/test_drivers.py`, with both drivers.

**Cost.** `executemany(sql, [])` runs a statement that has no parameters once, since the server cannot tell it from those.

**Second try.** A tester sent updates in 15 ways, and each single one ran once. It found k73, and that a JDBC batch of several statements without parameters runs as one (k74).
