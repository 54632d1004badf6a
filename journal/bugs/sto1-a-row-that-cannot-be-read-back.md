# sto1: one `SELECT` over a deeply nested file stopped the cluster for good

**How it showed.** A folder gained a file with a struct of 61 levels. After one query of it every statement failed, and no coordinator started.

**Found by** an independent test of stored tables and the catalog.

**Cause.** The query committed the new column. Arrow writes any depth, and reads only 60 levels. One row that could not be decoded failed the reading of all.

**Fix.** Columns are decoded again before they are saved, and refused with 54000. A table or a view whose columns, format, layout or reads cannot be decoded is XX001
by itself, and can be dropped or replaced. A table whose statistics cannot be decoded does without them.
The workers decode only 32 levels, so a column of 33 to 60 left its own table failing with XX000 for good. An external table refuses those too.

**Cost.** A commit decodes the columns of each table that it changes.

**Left.** A file's row in a manifest that cannot be decoded still fails all stored tables. Only damage to the database makes one, and to pass over it would make its file an orphan.

**Tests.** `test_sto1_…` in `tests/bugs/test_catalog.py`.
