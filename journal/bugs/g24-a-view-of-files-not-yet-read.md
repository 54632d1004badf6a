# g24: a new view's `*` lacks the column of a file that no query has read yet

**How it showed.** A file with a new column arrived, and then `CREATE VIEW v AS SELECT * FROM t` was run. The view has that
file's rows without the column, and keeps its columns for good. It was found in the second try at g22, and needs only one file.

**Cause.** A table gains columns when a statement lists its files, and `CREATE VIEW` lists none. Running `SELECT * FROM t LIMIT 1` first helps.

**Fix.** Before a view with a `*` or a `NATURAL` join is described, its tables look at their new files, as for an unknown name.

**Test.** `test_g24_…` in `tests/bugs/test_files.py`.

**Cost.** Such a `CREATE VIEW` lists its tables' files, and waits for the footers that have not been read.

**Second try.** It found [g25](g25-a-new-view-takes-a-name-from-the-wrong-table.md).
