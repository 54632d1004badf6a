# f12: a NaN inside a struct or a list was less than zero

**How it showed.** So it was if its sign bit was set.

**Cause.** NaNs were made one only at the top level.

**Fix.** They are at every depth.

**Test.** `test_f12_…` in `tests/bugs/`.

**Cost.** A pass over nested floats.
