# q118: `information_schema` showed no precision for `numeric(100, 2)`

**How it showed.** `numeric_precision` and `numeric_scale` were NULL, where PostgreSQL has 100 and 2. A `numeric(5, -1)` was shown as `numeric(6, 0)`.

**Found by** a reading of the differences that `docs/dialect.md` admitted, and the negative scale by its fixer.

**Cause.** The catalog's tables were made from Arrow types. Such a column is a plain `numeric` that is rounded and checked
([q100](q100-precisions-that-arrow-lacks.md)), and only its table's layout has what was declared.

**Fix.** The outline of a stored table carries the declared digits to `pg_attribute`, from which the views and `format_type` read them.
A view's column, and a result's, still have the modifier of their Arrow type.

**Test.** `test_q118_…` in `tests/bugs/test_numerics.py`.

**Cost.** One more field in a message between a coordinator and its own planning process.

**Second try.** Eleven declared types, their copies by `CREATE TABLE AS`, and a table that the earlier program made. None differed.
