# a20, L1: beside an aggregate, a key that can fail keeps its written place (open)

**How it showed.** As [a18](a18-a-join-that-can-fail-keeps-its-place.md), if one of the joined inputs is an aggregate, a window or a limit, or for a third
such key. The answer is right, and as slow with true statistics as with false ones.

**Cause.** a18's fix copies the joins for the rows whose key fails. That copy would compute the aggregate again.

**Test.** `test_a20_…` in `tests/bugs/test_limits.py`, expected to fail. It looks at the plan, and times nothing.

**Why it stays.** The copy would double the cost of every such query, to mend the order of a few. It is made only in a view
that hides rows, where the error would tell of one.
