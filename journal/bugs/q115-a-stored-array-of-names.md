# q115: a stored `name[]` was not cut

**How it showed.** An item of 70 letters was stored whole. PostgreSQL keeps 63. So it was with `"char"[]`, and with a cast of any array
that was not written out.

**Found by** a reading of `docs/dialect.md`, which admitted what the fix of [q95](q95-casts-to-name-and-char.md) had left.

**Cause.** A column of arrays of `name` was one of `text`, without q95's mark.

**Fix.** The same mark on an array is of its items. A cast and an `INSERT` convert each item, and `ARRAY`, `array_agg`, subscripts,
`unnest` and `coalesce` hand the mark on.

**Tried.** A second mark that only `INSERT` read. Then `CREATE TABLE AS` of `ARRAY[n]` still made a column of `text[]`.

**Test.** `test_q115_…` in `tests/bugs/test_statements.py`.

**Cost.** A new column of these types has the mark in the catalog. One that an earlier version made is a `text[]`, since nothing tells them apart.

**Second try.** With 37 kinds of value, a tester found that `ARRAY[price, 1]::name[]` now printed `1.00`. A cast to `name` or `bpchar` counts as printing a number now.
A table made of `coalesce(a_name, a_text)` still did not cut: q133 mends that.
