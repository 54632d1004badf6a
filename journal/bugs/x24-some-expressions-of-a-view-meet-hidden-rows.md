# x24, L24: some of a view's own expressions can still fail on a hidden row (the leak is closed)

**How it showed.** As in [x21](x21-a-views-own-expression-fails.md), the reader gets `22012` for a row of another department, and no value. That
happens if the view's author has written a failing expression in an aggregate whose result is then a join's key, as a key of
grouping sets or of the limit that hides the row, in a recursion, or beside a volatile call, or on the padded side of an outer join's key, or as a third key of its joins, or as an item of a key beside such a key.

**Cause.** [An error travels with its row](../deferred-errors.md) only where the row can travel without the value.

**Tests.** `tests/test_non_interference.py` and `tests/test_failing_views.py`. `test_x24_…` in `tests/bugs/test_limits.py` expects the needless error.

**Tried.** x21 was the attempt, in two rounds, and [x26](x26-more-of-a-views-expressions-meet-hidden-rows.md) a third. A row without its key finds no partner, so each such
key costs a copy of the joins, and a copy of a volatile call would draw again. Which rows a limit keeps depends on every key of its order.
Eight copies for keys made some views hundreds of times slower, and were taken out.

**It did leak values.** The reader's conditions chose the rows that the expression met, which allowed a search.

**Fix.** Such a view is [computed apart](../isolated-views.md), so it fails for every query or for none.

**Still open.** The error itself is needless. PostgreSQL raises it too, where its plan meets that row.

**Second try,** by a tester. 65 views with one hidden row of extreme values, each asked for ids on either side of that row. Eight still allowed the search:
a `sum` of a wide `numeric` or of intervals that overflows, the same or a sum of floats as a window, and a constant that is invalid for every row, as in `substr(note, 1, -1)`.
These now isolate the view. To count every call with an option as fallible would have isolated each view with `substr` or `date_trunc` in a condition, so the constants are tried on one value instead.
The cost is that a view with `HAVING` or a join above a sum of a plain `numeric` is now computed whole. `tests/test_overflowing_views.py` has both sides. Bad values in files were not tried, and remain a stated limit.
