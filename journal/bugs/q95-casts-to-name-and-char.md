# q95: `"char"` and `name` were cut only by some casts

**How it showed.** `(a + 64)::"char"` was the first digit, `'1'::"char"::int` was 1 for 49, and `'é'::"char"` was empty. A stored column
of either type kept all of a longer text.

**Cause.** They were plain `text`, which a written cast cut short ([q41](q41-types-that-stand-in.md)).

**Fix.** Their fields are marked, as those of bits are. Casts from and to integers, comparisons with a quoted constant, written arrays
and stored columns go by the mark.

**Test.** `test_q95_…` in `tests/bugs/test_statements.py`.

**Cost.** A new stored column of these types has the mark in the catalog.
