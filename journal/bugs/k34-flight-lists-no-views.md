# k34: Flight SQL's metadata has none of the users' views (open)

**How it showed.** ADBC's `adbc_get_objects` lists tables and the views of `system`, but no view that a user made, and
`adbc_get_table_schema` of one is `NOT_FOUND`. Queries of it work. The test also asks for the types that the view has
after its table is replaced (q5).

**Cause.** Not traced further than `Engine::relations`, whose list lacks them.

**Tests.** `test_k34_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
