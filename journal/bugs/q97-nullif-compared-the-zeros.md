# q97: `nullif` compared the trailing zeros of a plain `numeric`

**How it showed.** `nullif(1.5, v)` was 1.5 where `v` held 1.50, and `nullif(max(id), avg(id))` was never NULL.

**Cause.** The call is given keys to compare only if it is what typing returns. Where the first operand has another type than the
comparison, typing returned a cast around it. A volatile first operand was never given a key.

**Fix.** The keys are put in before the cast. Volatile operands are compared without their trailing zeros, which the result then lacks too.

**Test.** `test_q97_…` in `tests/test_plain_numerics.py`.

**Cost.** None.

**Second try.** A constant, an integer, a `numeric(38, 20)`, a quoted constant and an array as the other operand held.
