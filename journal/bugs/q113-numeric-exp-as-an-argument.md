# q113: `numeric_exp` and `numeric_power` cannot be the argument of `round` or `log` (open)

**How it shows.** `round(numeric_exp(0::numeric(12, 0)))` is 42883, and `2a11e0a` answered it. `exp` and `power` work. The fuzzer of expressions
found it with `--earlier`, and nothing else that `2a11e0a` answers.

**Cause, not confirmed.** Called by these names, they give the planner the final type of a plain `numeric`, which it takes for no number.

**To try.** Wrap them in `__provisional`, as `function_call` in `syntax/exprs.rs` does `to_number`.

**Test.** `test_q113_…` in `tests/bugs/test_statements.py`.
