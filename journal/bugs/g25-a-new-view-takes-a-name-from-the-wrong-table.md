# g25: a new view took a name from an outer query, though a file had that column

**How it showed.** A file with the new column `city` arrived, and then a view was made of `SELECT (SELECT max(city) FROM t) FROM r`.
The query alone reads `t.city`. The view read `r.city`, for good. A struct in a new view lacked its new field in the same way.

**Found by** a reviewer who did not write [g24](g24-a-view-of-files-not-yet-read.md)'s fix, in the second try at it.

**Cause.** `CREATE VIEW` looked for new columns only if it had a `*`, while a query has a wider rule.

**Fix.** Both use the one rule.

**Test.** `test_g25_…` in `tests/bugs/test_files.py`.

**Cost.** More kinds of `CREATE VIEW` list their tables' files.

**Second try.** A tester found the same in a subquery's `ORDER BY`. That is mended, and tested.
