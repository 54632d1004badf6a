# x24, L24: some of a view's own expressions can still fail on a hidden row (open)

**How it showed.** As in [x21](x21-a-views-own-expression-fails.md), the reader gets `22012` for a row of another department, and no value. That
happens if the view's author has written a failing expression in an aggregate whose result is then a join's key, as a key of
grouping sets or of the limit that hides the row, in a recursion, or beside a volatile call, or on the padded side of an outer join's key, or as a third key of its joins, or as an item of a key beside such a key.

**Cause.** [An error travels with its row](../deferred-errors.md) only where the row can travel without the value.

**Tests.** `test_x24_…` in `tests/bugs/test_limits.py`, expected to fail.

**Tried.** x21 was the attempt, in two rounds, and [x26](x26-more-of-a-views-expressions-meet-hidden-rows.md) a third. A row without its key finds no partner, so each such
key costs a copy of the joins, and a copy of a volatile call would draw again. Which rows a limit keeps depends on every key of its order.
Eight copies for keys made some views hundreds of times slower, and were taken out. The reader cannot add such an expression, or choose what it computes.
