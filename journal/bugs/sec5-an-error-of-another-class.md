# sec5: an error outside the classes 21 and 22 tells of a hidden row

**How it showed.** As [sec4](sec4-an-extreme-value-in-a-hidden-row.md), with `x::bigint` of a NaN, which is 0A000.

**Found by** an independent test of rights and hiding views.

**Cause.** An attempt deferred only those two classes, while views took whatever it enclosed to be unable to fail.

**Fix.** It defers every error but those of connections, retries, resources, cancels and disks. A row that is too large (53200) is still raised at once: whether it is depends on
the batch around it, so the attempts at its value and at its error could disagree.

**Cost.** A call that is unsupported for every row is now tried on each row, where errors are deferred.

**Tests.** `test_sec5_…` in `tests/bugs/test_hidden_values.py`, and `NOT_FINITE` in `tests/test_non_interference.py`.

**Second try.** An independent test found that the 53200 of `repeat('*', n)` still tells of a hidden row. A call whose result can be many times as large as its row now counts as able to fail, also inside an attempt,
so its view is [computed apart](../isolated-views.md) if it stands below a condition or a join. In the view's own select list it costs nothing. A row that is merely near the limit is an error of resources.
