# q113: `numeric_exp` and `numeric_power` cannot be the argument of `round` or `log`

**How it showed.** `round(numeric_exp(0::numeric(12, 0)))` was 42883, and `2a11e0a` answered it. `exp` and `power` work. The fuzzer of expressions
found it with `--earlier`, and nothing else that `2a11e0a` answers.

**Cause.** Called by these names, they give the planner the final type of a plain `numeric`, which it takes for no number.

**Fix.** `function_call` in `syntax/exprs.rs` wraps every call of such a name in `__provisional`, as it did `to_number`.

**Test.** `test_q113_…` in `tests/bugs/test_statements.py`.
