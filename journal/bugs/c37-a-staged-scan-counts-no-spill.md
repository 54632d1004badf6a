# c37: a staged scan leaves `bytes_spilled` at 0 (open)

**How it showed.** A scan of 60 texts on 192 MiB goes through a spill file, as c31 made it, and `system.queries` shows 0 bytes
spilled. The answer is right.

**Cause.** The total adds up the operators' metrics of spilling, and `scan/staged.rs` records none.

**Test.** `test_c37_…` in `tests/bugs/test_budgets.py`, expected to fail.

**Tried.** Nothing yet.
