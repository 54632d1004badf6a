# cli20: an announced `name[]` could not be bound

**Found by** an independent test of SQL and the clients.

**How it showed.** asyncpg and pgx got 22P02 for `relname = ANY($1::name[])`.

**Cause.** The fix of n6 announced a type whose items the decoder did not know.

**Fix.** It knows them.

**Cost.** None.

**Test.** `test_cli20_…` in `tests/bugs/test_items_and_parameters.py`.
