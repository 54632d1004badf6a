# x22, L24: the cluster's totals tell how much a view hides (open)

**How it showed.** A user may read only one view. After an insert of rows that it hides, `sum(stored_bytes)` of
`system.workers` gives that user the exact size of the table below.

**Cause.** Everyone sees all columns of `system.workers`. By the documents, `/metrics` and a query's time tell of the same.

**Tests.** `test_x22_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing yet.
