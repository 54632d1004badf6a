# s47: an upgrade breaks a view that has a `*` and a column that is now named otherwise

**How it shows.** `CREATE VIEW a AS SELECT *, n AS Übergabe FROM t`, made by `2a11e0a`, gives 42703 after the upgrade. It must be made again.

**Found by** the fixer of [s40](s40-an-upgrade-broke-views-and-logins.md), as what that fix leaves.

**Cause.** A view is held to its columns by their names, and this one's has changed.

**Tried.** The fix of s40 holds an earlier view to its columns by position. It leaves these out, since that version did not record what the `*` stood
for, and a wrong position would be a wrong answer.

**Fix.** The first start plans such a view's definition over empty tables. Names that remain keep their columns, and the other names go to the computed
columns in order. A column that may have been added to a table since gets none. If the counts then differ, the view stays as it is, and fails with 42703.

**Found by the real folders.** The earlier versions lowered every capital of an alias, so `SELECT übergabe FROM (SELECT n AS Übergabe …)` was valid, and broke
without any `*`. Such names are now lowered in the view's text, as those of views already were.

**Cost.** One plan for each earlier view with a `*`, once.

**Test.** `test_s47_…` in `tests/bugs/test_remainders.py`, and some thirty views that the earlier programs really made, in `tests/upgrades/`.

**Second try.** The fix had broken `test_q5_a_view_of_an_earlier_version_is_held_to_the_columns_that_it_finds`: names were lowered only in a view that lacks its time zone.
They now also are in one that has no recorded reads and names a relation that does not exist. Four more views, with a `*` beside a count, a union, a join and a text of
several lines, were made by `0e7f972` and `2a11e0a`. All kept their columns and rows.
