# cli9: an untyped parameter took the type of a later use

**Found by** an independent test of the clients.

**How it showed.** `ref LIKE '%' || $1 || '%' OR id = $1::int` searched for `7` when given `007`. Beside a later `$1::date`, a time was dropped.

**Cause.** Only a use that demanded a type could decide, and not one that a quoted constant would satisfy.

**Fix.** Where any use demands a type, the first use that has one decides. `LIKE`, `||`, `->>`, `ANY` and `ALL` now say which.

**Cost.** Such a parameter is described with another type than before.

**Tests.** `test_cli9_…` in `tests/bugs/test_meeting_types.py`.

**Second try.** An independent test of SQL and clients found cli21. See the known issues, and [the drafted fixes](../unreleased-work.md).
