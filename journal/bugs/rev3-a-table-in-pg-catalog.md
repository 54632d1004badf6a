# rev3: `DROP TABLE pg_catalog.t` dropped `public.t`

**Found by** a test of what a review of the design predicted.

**How it showed.** The table was gone. `SELECT` and `INSERT` found it under that name too, and a `WITH` query could hide `pg_catalog.pg_type`.

**Cause.** Every `pg_catalog.` was deleted from the tokens.

**Fix.** It is dropped only where a function, a type, an operator or a collation must follow. Anywhere else it stays, so a place that the rule does not know gives an error and never another table.

**Cost.** None. [Stored views are upgraded.](../rereading-stored-views.md)

**Tests.** `test_rev3_…` in `tests/bugs/test_rewrites.py`.
