# x26, L24: a view failed on a hidden row through a key, grouping sets or a limit

**How it showed.** As [x21](x21-a-views-own-expression-fails.md), if the failing expression was the item of a derived table that is then a key of a join or of a limit's order,
a third such key, an operand or a condition below grouping sets, or a condition below a limit that leaves the row out.

**Found by** the fixer of x21, who left them open as a part of [x24](x24-some-expressions-of-a-view-meet-hidden-rows.md).

**Cause.** [The error](../deferred-errors.md) could not travel through those.

**Fix.** In a view that hides rows, such an item is split off like a key, and up to eight of them are. Errors pass grouping sets as they
pass any aggregate. A sort with a limit chooses its rows first, raises their errors, and sorts them again, before the offset is skipped.

**Tests.** `test_x26_…` in `tests/bugs/test_limits.py`. Each view must also fail once it shows that row.

**Cost.** Only in such views: a copy of the joins for each such item, which usually has no rows, and a second sort of the rows of a limit.
No row group is skipped by a condition that can fail below that sort. This was not timed.
