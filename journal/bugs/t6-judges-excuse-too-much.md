# t6: the checker's judges excused too much

**How it showed.** On made-up records, one cut link or two slow workers excused a `58030`, and a refused write could be `finished` in the history.

**Cause.** An excuse counted the names of the workers that any fault had met during a statement. The history was held only against confirmed writes.

**Fix.** Slowness and cut links that have a detour excuse nothing. A `58030` needs two workers that were out of reach, or emptied, at once.
The judges now also fail a refused write that is `finished`, an answered read or a refused write with no history, a pivot that is
logged twice, and a run in which no peak of memory was read.

**Test.** The two of `test_t6_…` in `tests/bugs/test_suite.py`, and more cases in the judges' own tests.

**Cost.** None.
