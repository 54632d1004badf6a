# x26, L24: a view failed on a hidden row through a key, grouping sets or a limit

**How it showed.** As [x21](x21-a-views-own-expression-fails.md), if the failing expression was the item of a derived table that is then a key of a join or of a limit's order,
an operand or a condition below grouping sets, or a condition below a limit that leaves the row out.

**Found by** the fixer of x21, who left them open as a part of [x24](x24-some-expressions-of-a-view-meet-hidden-rows.md).

**Cause.** [The error](../deferred-errors.md) could not travel through those.

**Fix.** In a view that hides rows, such an item is split off like a key, up to eight of them, if no key of those joins can fail itself. Errors pass grouping sets as they
pass any aggregate. A sort with a limit chooses its rows first, raises their errors, and sorts them again, before the offset is skipped.

**Tests.** `test_x26_…` in `tests/bugs/test_limits.py`. Each view must also fail once it shows that row.

**Cost.** Only in such views: a copy of the joins for each such item, and a second sort of the rows of a limit.
That copy is empty unless the item fails on hidden rows. Then it pairs each of those with whole tables, and can end in 53100 where there was the leaking error. No row group is skipped by a condition that can fail below that sort. This was not timed.

**Second try.** A tester found no wrong answer in 4,353 random views. But the fix had also split off a third and later keys, which made views with bad
codes in hidden rows take hundreds of times as long. That part was undone.
