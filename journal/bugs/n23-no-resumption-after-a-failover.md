# n23: a takeover after the catalog's failover can end in 40001 (open: it cannot be known)

**How it shows.** A query's coordinator dies, and the database fails over. A Flight SQL client that resumes by a count of rows gets 40001. So does one with
a checkpoint, if the standby lacks the pages that it has read.

**Found by** a review of what the docs and the journal admit.

**Cause.** Pages that are computed again have the same rows in all, but not in the same order. Only the lost part of the journal said which the client has.

**Why it stays.** To go on would double some rows and lose others, which was p55. A count cannot show that the journal is whole, since the pages of
another attempt can add up to the same number. A synchronous standby and a client that sends its checkpoint, as the shell does, avoid it.

**Test.** `test_n23_…` in `tests/bugs/test_open_limits.py`, expected to fail.
