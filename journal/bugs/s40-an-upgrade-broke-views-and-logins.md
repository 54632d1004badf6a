# s40: an upgrade broke some views, and a stored default could lock everybody out

**How it showed.** A view of `2a11e0a` with a column `Übergabe`, an unnamed `::char(5)` or `SELECT * FROM unnest(…)` gave 42703. After
`ALTER USER ALL SET DateStyle = 'ISO, YMD'` in that version, nobody could log in to this one.

**Found by** a tester of the operator's tools.

**Cause.** A view is held to its first columns by their names, and fixes (x5, q71, q110) have changed the names that some expressions get. k14 refused a value
that could already be stored, and a session does not begin with a setting that is refused.

**Fix.** The first start holds an earlier view to its columns by position, if its definition lists them or reads no table. A session skips a stored default that is refused.

**Tests.** `test_s40_…` in `tests/bugs/test_upgrade.py`. **Cost.** None.

**Left.** A view that has such a column and also a `*` over a table must be made again. That version did not record what the `*` stood for, so positions could be wrong.

**Second try.** Some thirty views of each earlier version, of many shapes, and a stored default that is now refused, through an upgrade, a restart and
a recovery. All kept their names and rows, but for the spaces that char(5) now has, and users could log in.

**Mended later:** [s47](s47-an-earlier-view-with-a-star.md).
