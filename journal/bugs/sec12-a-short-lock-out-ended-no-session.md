# sec12: a lock-out ended no session if a new password followed soon

**Found by** an independent test of the fix of [led1](led1-an-open-session-undoes-a-lock-out.md).

**How it showed.** `PASSWORD NULL` was confirmed, and a new password was set at once. Every session of the old password read on.

**Cause.** A session was judged by whether its user was locked out *now*, and nothing lasting marked a lock-out.

**Fix.** An account counts its lock-outs, and a login carries the count that it was checked against. The count is stored after the 32 bytes of the column `token_key`,
so that the rows of old catalogs, backups and replicas keep their shape, and mean a count of 0.

**Cost.** None. **Test.** `test_sec12_…` in `tests/bugs/test_lock_outs.py`.

**Second try.** It held in an independent test's own scenes. Just after a lock-out, a new login on the same Flight SQL connection got 28000 in 7 of 8 tries.
