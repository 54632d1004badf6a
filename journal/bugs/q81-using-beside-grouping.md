# q81: `USING` of a `grouping()` was an internal error

**How it showed.** A join `USING` a column that `grouping()` had computed was XX000. It had worked before
[the binder](../binder.md). The fuzzer of statements found it.

**Cause.** The binder types a side early to learn the shared column's type, and read that by position. Typing drops the id of the
grouping set, so the positions move.

**Fix.** It reads by name.

**Test.** `test_q81_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** `NATURAL FULL JOIN` with a `grouping()`, and a chain of `LATERAL` unions and arrays under `USING`, had
PostgreSQL's types.
