# p7: the shell lost its query to a long cut from the catalog

**How it showed.** All rows were made, and the owner was cut off from the database. It held the shell for 45 s, and the
adopter gave the query up after 30.

**Cause.** Workers told only an owner that still had the query open, and the wait for the end to be recorded listened to
nobody.

**Fix.** A worker tells all its coordinators of a takeover. One that still has the query, or waits to record its end,
sends its client on.

**Tests.** `test_p7_…`.

**Cost.** One more report from each worker to each other coordinator for a takeover.

**Tried.** Sending clients on whenever the lease cannot be renewed was dropped on paper. When the database is down for
everybody, it would fail drivers that now just wait.

**Second try.** The cut came before the query, in its middle and after its last row, for answers of no row, one row and an ordered one, with
a login, with all workers emptied, and for two of three coordinators. The shell always went on, after 16 s at most.
