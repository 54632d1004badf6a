# q112: a few calls drop the padding of a `char(n)` inside an array or a row (open)

**How it shows.** `max(ARRAY[c])` of a `char(4)` is `{b}`, and PostgreSQL has `{"b   "}`. So it is with `min`, `array_remove` and
`array_replace`, and with a row that `CASE` picks, that `unnest` yields or that is stored. The values are equal as `char(n)`.

**Cause.** This is what remains of [q78](q78-char-inside-an-array.md). The mark is on the field of the array or the row, and each call must
hand it on. One that does not gets the value without its spaces.

**Tried.** To pad a row's fields as they go in, which needs no mark. Then rows of two widths were no longer equal, so it was undone.
`max` and `array_remove` would have to compare the trimmed items and yield the padded ones, which was not tried.

**Test.** `test_q112_…` in `tests/bugs/test_statements.py`.
