# n10: a value that a scan refuses tells of its hidden row

**How it showed.** An external table declared `code int`, and a hidden row's file said `n/a`. Which of the reader's conditions failed gave that row's pay. So did a text too long for its
`varchar`, a NULL in a `NOT NULL` column, and DuckDB's infinite date in a table with no declared columns.

**Found by** an independent test of the admitted limits.

**Cause.** Only a view's expressions counted as able to fail. The reader's conditions choose the rows, pages and files that a scan converts.

**Fix.** A scan counts too, if the view uses a column that it checks (`PinnedTable::checks_values`). The view is then [computed apart](../isolated-views.md).

To defer a scan's errors with their rows would spare the error itself, but it would not keep the skipping: a condition on a column whose value can be an error stays above the view.
To read DuckDB's infinities as such would free most dates, but their refusal is a promise.

**Cost.** It is large for such views: a lookup reads all rows that the view shows, in the columns of the query, and the reader's conditions skip no file or partition.
Views of stored tables, and of undeclared Parquet or Iceberg columns without times, are as before.

**Tests.** `test_n10_…` in `tests/bugs/test_hidden_values.py`.

**Second try.** An independent test of 23 views found no leak, and a new bug, which is open: a lookup in a large view with a time fails with 53100. [A fix is drafted](../unreleased-work.md).
