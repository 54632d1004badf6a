# a20, L1: beside an aggregate, a key that can fail kept its written place

**How it showed.** As [a18](a18-a-join-that-can-fail-keeps-its-place.md), if one of the joined inputs is an aggregate, a window or a limit, or for a third
such key. The answer is right, and as slow with true statistics as with false ones.

**Cause.** a18's fix copies the joins for the rows whose key fails. We thought that the copy would compute the aggregate again.

**Fix.** Equal aggregates are computed once anyway. So the copy is now made beside an aggregate too, if the key stands above another join and can
do more than overflow.

**Cost.** No runtime filter reaches a shared aggregate. That was not timed.

**Left (open).** A third such key, a key that can only overflow beside an aggregate, and any such key beside rows that can vary, as those of a limit do.

**Tests.** `test_a20_…` in `tests/bugs/test_limits.py`. They look at the plan, and time nothing. The one of what is left is expected to fail.
