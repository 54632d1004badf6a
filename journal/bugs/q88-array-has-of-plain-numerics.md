# q88: `array_has` refused a constant beside a stored array of numerics

**How it showed.** `array_has(l, 1.5)`, where `CREATE TABLE AS` computed `l`, was error 42883. So were `array_append(l, 1)` and
`array_append(ARRAY[price], 1.555)`.

**Cause.** DataFusion's signatures for a list and an item cast to no decimal but the one that is given. They are checked as a plan is
written, before typing chooses the common type.

**Fix.** `functions/stock.rs` lets such calls pass the planner, and typing gives their lists and items one type.

**Tests.** `test_q88_…` in `tests/bugs/test_admitted.py` and `tests/test_plain_numerics.py`.

**Cost.** None.

**Second try.** Appending, prepending, finding, removing and replacing in a stored `numeric[]` had PostgreSQL's values and zeros.
