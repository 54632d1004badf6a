# q82: a column that is shared with a `LATERAL` item could be a `bigint`

**How it showed.** `sum(c) / 2` was 1.5 for 1. The fuzzer of statements found it.

**Cause.** The item was typed alone, with the provisional types of the rows to its left.

**Fix.** It is typed in its join.

**Test.** `test_q82_…` in `tests/bugs/test_statements.py`.

**Cost.** The left side is typed once more while such a join is planned.

**Second try.** `NATURAL FULL JOIN` with a `grouping()`, and a chain of `LATERAL` unions and arrays under `USING`, had
PostgreSQL's types.
