# f38: some of our own CSV could not be read back

**How it showed.** An external table could not declare an array or JSON. Exported booleans, which are `t` and `f` since f4, were
inferred as text. An unsigned integer above the greatest `bigint` did not load.

**Cause.** All nested types were refused in CSV, inference knew only `true` and `false`, and the cast went through `bigint`.

**Fix.** Every type that a text can be cast to may be declared. `t` and `f` are booleans, unless there is nothing but `f`.
Unsigned integers go through a decimal.

**Test.** `test_f38_…` in `tests/bugs/test_files.py`.

**Cost.** A new table infers `boolean` for a column of `t` and `f`.

**Second try.** Exports of 23 columns of all usual types were read in place with inferred types, also with another delimiter
and NULL. The only change seen was a plain `numeric`'s last zero.
