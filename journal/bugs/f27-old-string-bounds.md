# f27: strings' bounds from parquet-mr before 1.8 were trusted if they were equal

**How it showed.** Both bounds were the last value, and a filter missed the others.

**Cause.** Equal bounds in the old fields were taken for safe. That writer reused their buffer.

**Fix.** Old bounds of bytes are never used.

**Test.** `test_f27_…` in `tests/bugs/`.

**Cost.** Such files skip nothing by their strings.

**Second try.** `tests/fuzz/bounds.py` forges it for texts and decimals. No filter gave other rows.
