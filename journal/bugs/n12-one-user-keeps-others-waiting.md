# n12: one user can keep others waiting (open: it needs a feature)

**How it shows.** Where endless tasks fill a worker, another user waits about 2 s for a place, and a client of the same name waits until they end.
Planning a tall query again holds the scheduler for up to a second.

**Found by** a review of what the docs and the journal admit.

**Cause.** Shares are of users, and a task that has begun holds its memory until it ends.

**Why it stays.** To make room sooner, a running task would have to be set down on disk and taken up again. Giving it up instead, as is done after 2 s, repeats its work.
Shares for each session would let a user take more by opening more. A login for each person avoids the long wait, and a cancel or `statement_timeout` ends it.

**Test.** `test_n12_…` in `tests/bugs/test_open_limits.py`, expected to fail.
