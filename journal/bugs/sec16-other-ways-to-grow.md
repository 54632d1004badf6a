# sec16: 53200 still told of a hidden row (open for rows near the largest size)

**Found by** an independent test of the fix of [sec14](sec14-masks-without-a-case.md).

**How it showed.** A view made a hidden text of 100 kB a hundred times longer before it dropped the row: by two calls of `replace`, by layers of subqueries, by `||`, or by a width in `format`. `pay > 73518` gave 53200, and `pay > 73519` no rows.

**Cause.** Growth was judged for each node alone, only for `replace`, and allowed up to 256 times.

**Fix.** `barrier/growth.rs` counts the copies of each column that any expression can hold, and multiplies them up through the view. One that can grow a row over four times before it drops it is [computed apart](../isolated-views.md).

**Cost.** More views are computed whole, such as one that filters a subquery with five texts that are made of one.

**Open.** A hidden row of a quarter of the largest size can still fail. Even `SELECT x, lower(x)` doubles a row, so to close that would compute nearly every view over a subquery whole, for each lookup.

**Tests.** `test_sec16_…` in `tests/bugs/test_hidden_values.py`, of which one is expected to fail. Nobody but its fixer has tried to break it yet.

**Why no other fix is left.** The error would have to be the same whether or not a reader's condition lets the hidden row through. A limit four times as high in such queries breaks the memory budget, and
a row that is too large for the scan would still tell. To compute apart only where a table has such a row needs each column's longest value, which no external file states.
