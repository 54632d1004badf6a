# q66: a subquery as a key of several grouping sets was 42702

**How it showed.** `GROUP BY 1, ROLLUP (2)`, where item 1 has a subquery. The fuzzer of statements found it.

**Cause.** Each set had its own copy of the key, and each copy became another join.

**Fix.** Such a key is computed once, before the rows are grouped.

**Test.** `test_q66_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Two subqueries as keys of `CUBE` and `ROLLUP` together, with `grouping()` and `HAVING`, held.
