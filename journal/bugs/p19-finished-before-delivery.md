# p19, L8: the history said `finished` of an answer that never arrived (one instant is left)

**How it showed.** A client that left, or whose coordinator died, while megabytes of its answer were unsent had the row
`finished`. So had a Flight SQL client that never fetched its ticket.

**Cause.** Both protocols read a few batches ahead of what they have sent, and the end was recorded when it was read.

**Fix.** The end is recorded only when the last row has been written to the socket, or taken by the Flight stream.

**Tests.** Two `test_p19_…` in `tests/bugs/test_history.py`.

**Cost.** Recording the end no longer overlaps with sending the last rows.

**Left, since no fix is possible.** The coordinator can die after it has recorded the end and before the client has read
it. The row must be complete before the client is told, and a PostgreSQL client never says what it has read. So the
catalog holds the very same whether the death came just before or just after the client heard, and whichever word a
survivor chose would be false in one of the two. `test_p19_…` in `tests/bugs/test_limits.py` shows that, and [the docs](../../docs/failures.md#what-is-not-promised) list it as a limit.

**Second try.** After each of 300 small, large and empty answers another connection at once saw no row but `finished`.

**What is left** is shown by `test_p19_…` in `tests/bugs/test_open_limits.py`, which is expected to fail.

**Nor would a later correction do.** The row could be changed if the connection ends without another message. But a client that read all and was then killed sends just what one sends
that was killed before it read, once a proxy or its library has taken the bytes. So that would only make the other row false.
