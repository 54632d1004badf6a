# k56: a parameter of no stated type is refused in a few places (open)

**How it showed.** `array_cat($1, tags)`, `+$1`, `coalesce` beside a `uuid` or a `bytea`, and a NULL in `$1 || $2` are
errors, where PostgreSQL finds a type. A cast helps. `date($1)` reads a date, where PostgreSQL reads an instant, as it does
with a quoted constant. This is what k45 left.

**Cause.** DataFusion's planner refuses an operand of no type there, be it a placeholder or NULL, before our typing sees it.

**Tried.** A rule for `array_cat` in `typing/parameters.rs`, which is not reached for that reason.

**Test.** `test_k56_…` in `tests/bugs/test_parameters.py`, expected to fail.
