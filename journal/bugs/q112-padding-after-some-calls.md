# q112: a few calls dropped the padding of a `char(n)` inside an array or a row

**How it showed.** `max(ARRAY[c])` of a `char(4)` was `{b}`, and PostgreSQL has `{"b   "}`. So it was with `min`, `array_remove` and
`array_replace`, and with a row that `CASE` picks, that `unnest` yields or that is stored. In turn the spaces counted where they must not:
`least` of two widths chose by them, and a recursive `UNION` kept both `'a '` and `'a   '`.

**Found by** the fixer of [q78](q78-char-inside-an-array.md), of which it is the rest. The comparisons were found while mending it.

**Cause.** A row held its fields without their spaces, and had a mark with their widths, which each call had to hand on.
The calls on arrays trimmed their operand to compare it, and then yielded the trimmed one.

**Fix.** A row holds its fields with their spaces, in a layout of text that no other field has. So its type says which are `char(n)`,
nothing needs handing on, and its key leaves the spaces out. The mark and its two functions are gone. The calls that pick among arrays,
and `greatest`, `least` and recursion, compare trimmed keys and yield the values as they were.

**Tried.** At first, to pad a row's fields and leave its key as it was. Then rows of two widths were no longer equal.

**Test.** `test_q112_…` in `tests/bugs/test_statements.py`.

**Cost.** Rows with a `char(n)` are grouped and joined by a key, as those with a float are. Over Flight SQL such a field is `LargeUtf8`.

**Second try.** With some 11,000 random statements, a tester found that `array_remove` with a `name` now kept the padding, and that `coalesce` of rows took a `text` field for a `char(n)`.
Both are mended. Two other finds were older: q128 and q130.
