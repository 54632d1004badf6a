# q13: a `DEFAULT` stored another value than was written

**How it showed.** `DEFAULT '5'''' pipe'` lost a quote, and `2 * 3 ^ 2` was 36 or 18. The same was found as s16.

**Cause.** The parser's printing of the tree was kept, and read back by two different parsers.

**Fix.** `defaults.rs` keeps the written text, and checks that it reads as the same tree. Both uses plan it as one
query, which can also call `current_user`.

**Test.** `test_q13_…` in `tests/bugs/test_sql.py`, and `test_s16_…` in `test_storage.py`.

**Cost.** None. A default that an earlier version has misprinted stays as it was printed.

**Second try.** Defaults with quotes, signs and `^` held under `VALUES`, `DEFAULT` and `INSERT … SELECT`. `COPY t (id)
FROM` a CSV or Parquet file fills in a `DEFAULT current_user` column, which was thought to fail. Without the list of
columns, one that the Parquet file lacks is 42703, also if its default is a constant.

**Second try.** Defaults of `1/3.0`, `-1e-30`, `1e40` and `2*3^2` in columns of numbers, left out and as `DEFAULT`, were as in PostgreSQL.

**Second try.** Twelve defaults of numbers, with signs, powers, floats, arrays and 42 digits, were as in PostgreSQL when left out, as `DEFAULT` and under `DEFAULT VALUES`.
