# q88: `array_has` refuses a constant beside a stored array of numerics (open)

**How it showed.** `array_has(l, 1.5)`, where `CREATE TABLE AS` computed `l`, is error 42883. It was true until such columns became
plain `numeric`s. `= ANY`, `@>` and `array_position` still work.

**Cause.** By its message, the planner finds no common type for decimals of 38 digits and a decimal of another scale.

**Tests.** `test_q88_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing.
