# cli7: a text with a NUL was stored over Flight SQL

**Found by** an independent test of the clients.

**How it showed.** `psql` printed only its beginning.

**Cause.** Only the PostgreSQL port checked bound text.

**Fix.** Both ports call that check, which gives 22021. Text that is read from a file is not searched.

**Cost.** None.

**Tests.** `test_cli7_…` in `tests/bugs/test_kept_values.py`.
