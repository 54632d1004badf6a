# q12: positions were miscounted beside `*`

**How it showed.** `DISTINCT ON (2) *` gave one row, and `ORDER BY (1)` did not sort.

**Cause.** Positions counted the written items.

**Fix.** They count the columns after [the binder](../binder.md) has expanded the wildcards, and brackets do not matter.

**Test.** `test_q12_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Positions beside `*` in `DISTINCT ON` and `ORDER BY`, in grouping sets and after `UNION` held.
