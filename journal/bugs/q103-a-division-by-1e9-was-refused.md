# q103: `price / 1e9` was refused

**How it showed.** For a `numeric(10, 2)` it was error 42000, "Cannot get result type for decimal operation". So was `2e-12 / 1e9`. `2a11e0a` did the same.

**Cause.** The planner gives `1e9` one digit and a scale of -9, and asks Arrow for the type of the quotient before typing chooses ours.

**Fix.** Such a constant is written out. Where Arrow still has no type for two decimals, they are planned as plain `numeric`s.

**Test.** `test_q103_…` in `tests/test_plain_numerics.py`.

**Cost.** None.
