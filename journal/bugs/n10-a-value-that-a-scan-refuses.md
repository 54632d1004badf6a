# n10: a value that a scan refuses tells of its hidden row

**How it showed.** An external table declared `code int`, and a hidden row's file said `n/a`. Which of the reader's conditions failed gave that row's pay. So did a text too long for its
`varchar`, a NULL in a `NOT NULL` column, and DuckDB's infinite date in a table with no declared columns.

**Found by** an independent test of the admitted limits.

**Cause.** Only a view's expressions counted as able to fail. The reader's conditions choose the rows, pages and files that a scan converts.

**Fix.** Such a scan is [audited](../audited-scans.md) before the query starts, which also says what that costs.

**Tests.** `test_n10_…` in `tests/bugs/test_hidden_values.py`.

**Second try.** An independent test of 23 views found no leak in the first fix, which computed the view apart. It found [sec11](sec11-a-view-larger-than-the-disks.md).
