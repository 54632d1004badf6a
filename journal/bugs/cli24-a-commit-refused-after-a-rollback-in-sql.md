# cli24: ADBC's commit was refused after it had obeyed "Send ROLLBACK"

**Found by** an independent test of the fix of k79, which caused it.

**How it showed.** A transaction was lost with its connection. After `execute("ROLLBACK")` and the same inserts, `commit()` got 25P02.

**Cause.** The next block has the same id, and the dead session's entry still said that it had taken changes for that.

**Fix.** A session that began with the block as lost passes over the entries from before it. If the connection breaks a second time before that commit, it is still refused.

**Cost.** None. **Test.** `test_cli24_…` in `tests/bugs/test_flight_reconnections.py`.

**Second try.** It held in an independent test's random load.
