# n26: many `LATERAL … LIMIT 1` lookups in one query give 54001

**How it shows.** From about eight such lookups on, the plan is refused as too large.

**Found by** a review of analysts' queries.

**Open.** No fix was tried. The plan would have to grow in proportion to the number of lookups.

**Tests.** `test_n26_…` in `tests/bugs/test_harmless_input.py`, expected to fail.
