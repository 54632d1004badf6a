# f12: a NaN inside a struct or a list was less than zero

**How it showed.** So it was if its sign bit was set.

**Cause.** NaNs were made one only at the top level.

**Fix.** They are at every depth.

**Test.** `test_f12_…` in `tests/bugs/`.

**Cost.** A pass over nested floats.

**Second try.** Such NaNs in a fixed-size list, a large list of `real`, a map, a list of structs and a
dictionary were all above zero.

**Third try.** Lists of half floats, keys of a map, and texts or lists that are cast to floats: one NaN, above zero.
