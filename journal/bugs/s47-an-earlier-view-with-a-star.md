# s47: an upgrade breaks a view that has a `*` and a column that is now named otherwise (open)

**How it shows.** `CREATE VIEW a AS SELECT *, n AS Übergabe FROM t`, made by `2a11e0a`, gives 42703 after the upgrade. It must be made again.

**Found by** the fixer of [s40](s40-an-upgrade-broke-views-and-logins.md), as what that fix leaves.

**Cause.** A view is held to its columns by their names, and this one's has changed.

**Tried.** The fix of s40 holds an earlier view to its columns by position. It leaves these out, since that version did not record what the `*` stood
for, and a wrong position would be a wrong answer. Nothing else was tried.

**Test.** `test_s47_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
