# x24, L24: some of a view's own expressions can still fail on a hidden row (open)

**How it showed.** As in [x21](x21-a-views-own-expression-fails.md), the reader gets `22012` for a row of another department, and no value. That
happens if the view's author has written a failing expression as the item of a derived table that is then a join's key, under
grouping sets, in a recursion, beside a volatile call, or as a key or condition below a limit that would leave the row out.

**Cause.** [An error travels with its row](../deferred-errors.md) only where the row can travel without the value.

**Tests.** `test_x24_…` in `tests/bugs/test_limits.py`, expected to fail.

**Tried.** x21 was the attempt, in two rounds. A row without its key finds no partner, so each such key costs a copy of the
joins, and the copies multiply. An error that is raised after a limit needs a filter between that and its offset, and a
filter does not keep the order. The reader cannot add such an expression, or choose what it computes.
