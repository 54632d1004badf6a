# g6: an Iceberg error named the table behind a view

**How it showed.** With the table dropped in Iceberg's catalog, the view's reader was told its name and the
catalog's address.

**Cause.** Snapshots are loaded when tables are pinned, before anything concealed errors.

**Fix.** If pinning fails and the statement has hidden views, the other tables are pinned alone. Their error
is shown if they have one. Otherwise it is concealed.

**Tests.** `test_g6_…` in `tests/bugs/test_gaps.py`.

**Cost.** Such a failing statement pins its open tables twice.

**Second try.** A refused token, a renamed column, a lost manifest list and a dropped table were met through two views, by
`EXPLAIN`, `COPY`, `PREPARE`, a cursor and `Describe`. No error and no row of the history named anything.
