# x4: a name in a view was bound to a column of its reader

**How it showed.** Under `LATERAL` or in a subquery, the reader's `address.region`, `tags` or `is_public`
stood in for the view's, which lifted its filter.

**Cause.** The view was a derived table, which sees the queries around it.

**Fix.** Each view is planned by itself. Its reader is planned against a table with the view's columns, which
the view's plan replaces afterwards (`crates/dialect/src/views/sealed.rs`). It is typed by itself too, since
typing resolves the last names. A name that resolves inside never looks further out.

**Tests.** `test_x4_…` in `tests/bugs/test_security.py`, and `tests/test_non_interference.py`.

**Cost.** None.

**Second try.** Outer columns with the name of the view's filter, under `LATERAL`, changed nothing.
