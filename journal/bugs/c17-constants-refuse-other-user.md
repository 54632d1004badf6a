# c17: one user's constants had another user's query refused

**How it showed.** While one user's open queries held 10.6 MiB of constants, another's `IN` of 12,000 numbers
failed with `53200`.

**Cause.** Workers have one allowance for large programs, and it went to whoever came first.

**Fix.** If a new program does not fit, users who hold more than its user would then hold give way, each with
their largest query. If that would not be enough, only the new query fails.

**Tests.** `test_c17_…` in `tests/bugs/test_stability.py`.

**Cost.** An open query of the user who has the most can now fail with `53200`.

**Second try.** Seventy users declared cursors with constants of 100 or 500 KB. Another's list of 12,000 numbers was still answered.
