# q131: `FROM GENERATE_SERIES(…)` of bigints was not found

**How it showed.** 42883, unless the name was written in small letters or the bounds were integers.

**Found by** its fixer, while mending [c46](c46-a-long-series-in-a-select-list.md).

**Cause.** DataFusion looks a table function up as it is written.

**Fix.** The name is folded first, as every other is.

**Test.** `test_q131_…` in `tests/bugs/test_budgets.py`.

**Cost.** None.

**Second try.** Ten spellings of table functions were tried. One in double quotes, `"generate_series"` of bigints, is still not found.

**Still open:** [q138](q138-four-rare-forms.md).
