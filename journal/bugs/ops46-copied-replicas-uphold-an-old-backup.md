# ops46: copied or renamed replicas could not recover a backup from before an acceptance

**Found by** an independent test of the operator's tools.

**How it showed.** All workers moved to new machines with copies of their folders. `RECOVER` said that the histories had parted, though all three had the same.

**Cause.** In [ops36](ops36-a-recovery-takes-a-trials-history.md)'s rule such a disk had neither followed the history nor was it empty, so it upheld the backup.

**Fix.** A disk that cannot vouch still shows which history it has. One that has the later history upholds nothing. See [ops40](ops40-a-trials-worker-has-a-replicas-name.md).

**Cost.** None.

**Tests.** `test_ops46_…` in `tests/bugs/test_trials.py`.

**Second try.** It held for renaming and copying. A replica that was both renamed and emptied is still waited for under its old name, as the hint says.
