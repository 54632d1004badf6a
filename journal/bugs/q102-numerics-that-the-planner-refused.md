# q102: the planner refused some `numeric`s that meet

**How it showed.** `x + 1` over `VALUES (avg), (bigint)` was 42804, and `div(7, sqrt(x))` was 42883. Both had worked before a plain `numeric` was
a type of its own. A comparison, `coalesce` and an array of a `numeric(76, 0)` and a quotient were 42883. So was a quoted array in
`VALUES` beside arrays of two types.

**Cause.** The struct of a plain `numeric` got into a plan as written, where DataFusion does no arithmetic on it. And DataFusion finds
no common type for decimals that need over 76 digits together.

**Fix.** In a plan as written all of these have the provisional type.

**Test.** `test_q102_…` in `tests/test_plain_numerics.py`.

**Cost.** None.

**Second try.** `VALUES` of an average and a `bigint`, and `greatest` and `coalesce` with a `numeric(76, 0)`, held.
