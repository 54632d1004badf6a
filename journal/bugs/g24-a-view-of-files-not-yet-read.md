# g24: a new view's `*` lacks the column of a file that no query has read yet (open)

**How it showed.** A file with a new column arrived, and then `CREATE VIEW v AS SELECT * FROM t` was run. The view has that
file's rows without the column, and keeps its columns for good. It was found in the second try at g22, and needs only one file.

**Cause.** A table gains columns when a statement lists its files, and `CREATE VIEW` lists none. Running `SELECT * FROM t LIMIT 1` first helps.

**Test.** `test_g24_…` in `tests/bugs/test_files.py`, expected to fail.

**Left to try.** Nothing was tried. `Request::describe_view` could call `look_for_columns` and pin again, as a query does for an
unknown name. Each `CREATE VIEW` would then list its tables.
