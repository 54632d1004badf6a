# x22, L24: `system.workers` told how much a view hides

**How it showed.** A user may read only one view. After an insert of rows that it hides, `sum(stored_bytes)` of
`system.workers` gave that user the exact size of the table below.

**Cause.** Everyone saw all columns of `system.workers`.

**Fix.** `stored_files` and `stored_bytes` are NULL for all but administrators. What is left is x23.

**Tests.** `test_x22_…` in `tests/bugs/test_admitted.py`.

**Cost.** A script that watches those columns must log in as an administrator.

**Second try.** A filter on the two columns, `system.tables`, `/api/overview` and `/metrics` gave an analyst no size
of what is stored.
