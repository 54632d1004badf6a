# x21, L24: a view's own expression told of a hidden row

**How it showed.** A view divides by `salary - 2000` and then keeps one department. Its reader got `22012`, and so
learnt that somebody in another department earns 2000.

**Cause.** Only the reader's expressions were kept from hidden rows. The view's own could meet any row of its tables.

**Fix.** Inside such a view [an error travels with its row](../deferred-errors.md), through conditions, joins, aggregates and
windows, and is raised only for a row that the view would show.

**Tests.** `test_x21_…` in `tests/bugs/test_limits.py`.

**Cost.** Below a join of such a view, a condition that can fail is computed twice for the rows that pass, and no row group
is skipped by it.

**Second try.** No error passed a sort, a limit or `unnest`, or the key of a join with an aggregate, so those views still
failed on a hidden row. Now they do pass, and such a join is copied for the rows whose key fails, aggregate and all. What is
left is [x24](x24-some-expressions-of-a-view-meet-hidden-rows.md).
