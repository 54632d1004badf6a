# c50: each coordinator counted a user's `max_spool` by itself

**How it showed.** A user whose open queries filled `max_spool` was refused another at that coordinator, and got it at a second.

**Found by** the fixer of [c28](c28-limits-for-each-coordinator.md), as what that fix leaves.

**Cause.** The coordinators' news had a user's other counts, and not this one.

**Fix.** The news has each query's results and constants. Every coordinator ranks all of a user's unread results alike, and ends those of the chosen that are its own.
With sums alone, each would have ended one of its own for the same excess.

**Cost.** A few bytes of news for each query.

**Test.** `test_c50_…` in `tests/bugs/test_remainders.py`.
