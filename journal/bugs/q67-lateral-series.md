# q67: `LATERAL generate_series(1, 2)` was of `bigint`s

**How it showed.** `sum(g) / 4` was 4.5 for 4. The fuzzer of statements found it once it compared types.

**Cause.** The parser has another node for a call after `LATERAL`, which `integer_series` did not know.

**Fix.** It takes both.

**Test.** `test_q67_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** A bound that is a subquery and names no column was refused: q111.
