# p42: an adopted query with an empty answer is called finished, though no client has come (open)

**How it showed.** In the promise check, `coordinators` with seed 13 on `a12c702`. A Flight SQL driver's coordinator was paused for 5 s, and
another adopted its query, whose answer has no row. The history says `finished`, and the driver got 55006 from the first.

**Cause.** `adopt` in `session/resume.rs` computes until a row waits to be confirmed. With no row it comes to the end, and records that.
A client that comes afterwards is told that there is no rest, in an answer with no columns.

**Test.** `test_p42_…` in `tests/bugs/test_history.py`.
