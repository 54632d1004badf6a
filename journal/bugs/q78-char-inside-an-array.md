# q78: a `char(n)` inside an array or a row had no padding

**How it showed.** In a second try at q55: `array_agg(c)` of a `char(4)` was `{a,b}`. PostgreSQL has `{"a   ","b   "}`. So it was
with `ARRAY[c]`, `ROW(c)` and `mode()`, and an item that was taken out again compared as `text`.

**Cause.** The width is a mark on a column's field, and an item has none.

**Fix.** Items get their spaces as they go in, and the array has the mark of a `bpchar`. Typing already trims such a value wherever
it is compared, and now does so item by item. Subscripts and `unnest` hand the mark on. A row holds its fields without their
spaces, and has a mark that lists their widths, by which it is printed.

**Tried.** To pad a row's fields as they go in. Then rows of two widths were no longer equal.

**Test.** `test_q78_…` in `tests/bugs/test_sql.py`.

**Cost.** An array of `char(n)` is copied once more when it is made, and when it is compared.
