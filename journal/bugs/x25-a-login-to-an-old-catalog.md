# x25: a login that only an old catalog allowed outlived its recovery

**How it showed.** In a second try at p16. After a restore somebody logged in with a password that had since been changed,
or with none if the backup had no users. Their statements were refused. After `RECOVER CATALOG` the same session read tables.

**Cause.** An old catalog must judge logins, or nobody could recover it. And an open session outlives a change of its password.

**Fix.** The catalog counts its recoveries. A session from before one goes on only if its user still has the same password, or
if there are still no users. Otherwise each statement gets 28000.

**Test.** `test_x25_…` in `tests/bugs/test_recovery.py`.

**Cost.** One more counter in the catalog. Whoever runs the recovery may have to log in again.
