# q71: the elements of JSON had no column `value`

**How it showed.** `SELECT value FROM jsonb_array_elements(…)` was 42703, or silently read an enclosing query's `value`.

**Cause.** The alias of every function named its column.

**Fix.** That column is `value`. A function's alias stands for its one column where no column has that name, as in
PostgreSQL. A statement that needs the old name is planned again with it, as for q15.

**Test.** `test_q71_…` in `tests/bugs/test_statements.py`.

**Cost.** `SELECT *` calls the column `value`.

**Second try.** Nine functions in `FROM`, with and without aliases and `WITH ORDINALITY`, had PostgreSQL's names.
