# q56: a stored array of arrays was a list of lists

**How it showed.** `unnest` of a stored `ARRAY[[1, 2], [3, 4]]` yielded two arrays. PostgreSQL yields four numbers.

**Cause.** It could not be told from a file's list of lists.

**Fix.** The field of an array that SQL has made is marked (`functions/kinds.rs`), and a stored column keeps the mark. The
binder gives marked values PostgreSQL's meaning. `'{{1,2},{3,4}}'::int[]` is read now.

**Test.** `test_q56_…` in `tests/bugs/test_sql.py`.

**Cost.** One more entry in the metadata of such a column. One that an earlier version stored has none, and stays a list of
lists.

**Second try.** The shared column of a `FULL JOIN … USING` lost the mark, and `min` and `max` had the order of lists. Both
are mended.
