# q6: a volatile call beside `unnest` was made once

**How it showed.** `SELECT generate_series(1, 100), gen_random_uuid()` had one UUID.

**Cause.** DataFusion computed the other items below the `Unnest`.

**Fix.** In [the binder](../binder.md) only the lists are computed below it.

**Test.** `test_q6_…` in `tests/bugs/test_sql.py`.

**Cost.** The other items are computed for each row that is yielded. Not timed.

**Second try.** `random()` beside `unnest` and added to a series was drawn for each row. `DISTINCT ON` beside `unnest`
loses rows (q59).
