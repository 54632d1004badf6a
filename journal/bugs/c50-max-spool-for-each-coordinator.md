# c50: each coordinator counts a user's `max_spool` by itself

**How it shows.** A user whose open queries fill `max_spool` is refused another at that coordinator, and gets it at a second.

**Found by** the fixer of [c28](c28-limits-for-each-coordinator.md), as what that fix leaves.

**Cause.** The coordinators' news has a user's other counts, and not this one.

**Fix.** The news has each user's results and constants. Results at another coordinator count only if they are
fewer, so the one that holds most ends some, and not all at once.

**Test.** `test_c50_…` in `tests/bugs/test_remainders.py`.
