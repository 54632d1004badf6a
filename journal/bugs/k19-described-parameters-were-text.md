# k19: a described parameter was `text` in `COALESCE`, `CASE` and the like

**How it showed.** asyncpg could not run `coalesce(a, $1)` on a number.

**Cause.** Only DataFusion's few rules inferred types, and all else became text.

**Fix.** The rules of k7 cover these, set operations, `VALUES`, the columns of `INSERT … SELECT` and the
arguments of most functions.

**Test.** `test_k19_…` in `tests/bugs/test_clients.py`, and `test_k7_k9_k19_…` in `test_parameters.py`.

**Cost.** None.

**Second try.** The statements of k7's second try showed k37, k40 and k41. asyncpg also still cannot bind
numbers in `to_timestamp($1)`, `ntile($1)` or `avg(a) * $1`, or a pattern in `substring(a FROM $1)`.
