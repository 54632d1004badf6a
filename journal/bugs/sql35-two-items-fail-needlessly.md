# sql35: an item of a view or a derived table fails needlessly (open)

**Found by** an independent test of the fixes of hiding views and lookups. Both cases were so before those fixes. The causes were read, and no fix was built.

| It shows as | Cause | Why it stays |
|---|---|---|
| A hiding view has `10 / qty AS share`. `CASE WHEN qty > 0 THEN share END` is 22012 for its reader, and right for an administrator. `WHERE qty > 0` does guard it. | The view's item is computed for each shown row that the reader keeps. The reader's `CASE` is not merged with it. | To merge them moves an expression across the barrier, which needs a review for leaks of its own. The error tells only of a row that is shown. |
| `10 / (id - 2)` fails in a derived table though nothing reads it, if that table has `random()`, a window or a `LIMIT`, and a correlated subquery reads its rows. | Rows that can vary are computed once for the subquery and its query, with all their columns. | Their copies must stay equal, so the columns would have to be chosen for all readers together. |

No wrong value is given.

**Tests.** `test_sql35_…` in `tests/bugs/test_hidden_values.py` and `test_lookups.py`, expected to fail.
