# p25: after a long pause of its coordinator, a transaction called its own rows damaged

**Showed.** The coordinator was paused for 13 s under an open transaction, and the others deleted its files. Its next query failed with XX001.

**Cause.** Only the commit asked whether the transaction's epoch was still open.

**Fix.** Each statement that may read the transaction's files asks first, and fails with 40001. The files cannot be kept, since nobody
can tell that coordinator from a dead one.

A pause between that question and the start of the query still gave XX001. Now the question comes after the query has
begun, and from that moment on any long gap in the coordinator's reports turns a missing file into 40001.

**Tests.** `test_p25_…` in `tests/bugs/test_promises.py` and `tests/bugs/test_history.py`. **Cost.** None.

**Second try.** `COMMIT`, `INSERT`, `FETCH`, `ROLLBACK TO`, `ANALYZE`, `EXPLAIN ANALYZE`, `CREATE TABLE AS` and an export each came first after the pause. None gave XX001.
