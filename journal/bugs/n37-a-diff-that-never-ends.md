# n37: pytest never ended

**Found by** a developer, in a test that compares two lists of 1.2 million rows.

**Cause.** With `CI` set, or with `-v`, pytest explains a failed `==` by a full diff, whose time grows faster than the square of the rows.

**Fix.** For all tests at once: `harness/reports.py` hides `CI` from pytest, and `verbosity_assertions` is 0. A failure names the first row that differs.
A `known_issue` now also meets the same message in CI as elsewhere. A hook of our own for comparisons would not do, since pytest still runs its own beside it.

**Cost.** A full diff needs `-o verbosity_assertions=2`.

**Test.** `test_n37_two_large_answers_are_told_apart_by_their_first_difference`.
