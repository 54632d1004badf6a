# q55: a `char(n)` was not padded beside another width

**How it showed.** `coalesce(c, 'none')` of a `char(4)` showed `a` without its three spaces. So did `CASE`, `UNION` and
`VALUES`. `CREATE TABLE AS` stored a computed `char(n)` as plain text, and a recursive step compared one as text.

**Cause.** The width belongs to a column, and not to each value.

**Fix.** Where widths differ, each value keeps its own spaces. Typing trims such a value wherever it is compared, grouped,
sorted or taken for text. As in PostgreSQL, the first value that has a type decides whether the result is of `char`.

**Test.** `test_q55_…` in `tests/bugs/test_sql.py`.

**Cost.** Grouping by such a value takes a `min` beside its key. Clients are told `bpchar` for it.

**Second try.** `coalesce`, `CASE`, `greatest`, `lag`, `VALUES`, `UNION` and `USING` over several widths held. A cast to `bytea`
lacked the spaces, which q78 mends.
