# k31: a Flight SQL call that failed late kept its writes

**How it showed.** One call inserts a row and ends with a query that divides by zero in its last row, after 230 MB. The
client got the error, and the row was stored. This is what k2 left. A `FETCH` at the end of a call was not waited for at
all.

**Cause.** Such a call committed once its query had given 16 MiB.

**Fix.** The whole answer is computed before the commit, and waits in the spool with a checksum for each batch. To
commit after the client has read it would lose the writes of a client that never reads.

**Tests.** `test_k31_…` in `tests/bugs/test_limits.py` and in `tests/bugs/test_drivers.py`.

**Cost.** The first row of such a call comes only after its last has been computed. An answer larger than the user's
`max_spool` fails the call, and nothing changes. Calls that write nothing still stream.

**Second try.** An insert, a new view and a drop were each followed by a late error in a query, a `FETCH`, an `EXECUTE` and an
`EXPLAIN ANALYZE`. Nothing was kept.
