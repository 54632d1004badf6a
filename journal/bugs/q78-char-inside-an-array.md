# q78: a `char(n)` inside an array or a row has no padding (open)

**How it showed.** In a second try at q55: `array_agg(c)` of a `char(4)` is `{a,b}`. PostgreSQL has `{"a   ","b   "}`. So it is
with `ARRAY[c]`, `ROW(c)` and `mode()`.

**Cause.** The width is a mark on a column's field, and an item has none.

**Fix.** None. Padding the items as they go in would break `c = ANY (…)`, which is right today. The list would need the mark,
and hand it on to what `unnest` and subscripts take out. That was not tried.

**Test.** `test_q78_…` in `tests/bugs/test_sql.py`, expected to fail.
