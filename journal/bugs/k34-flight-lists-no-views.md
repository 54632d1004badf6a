# k34: Flight SQL's metadata had none of the users' views

**How it showed.** ADBC's `adbc_get_objects` listed tables and the views of `system`, but no view that a user made, and
`adbc_get_table_schema` of one was `NOT_FOUND`.

**Cause.** `Engine::relations` walked DataFusion's catalog, which has no stored views.

**Fix.** A sandbox is asked for the columns that each view has now, as for `pg_catalog`. Those that the user may read
are listed.

**Tests.** `test_k34_…` in `tests/bugs/test_limits.py` and in `tests/bugs/test_drivers.py`.

**Cost.** Browsing tables over Flight SQL takes a sandbox for a moment.

**Second try.** A view with an odd name, one whose table is gone and one of the open transaction were all listed.
