# p37: an old catalog was believed though it lacked a retirement

**How it showed.** In a second try at p16. A worker was `retired`, and the catalog was restored from just before. The worker
was `active` again, also after `RECOVER CATALOG`. It would have been given new copies while its operator emptied it.

**Cause.** `ALTER WORKER` left no stamp, so no witness and no archive heard of it until the next commit.

**Fix.** It is stamped, archived and witnessed like any other change.

**Test.** `test_p37_…` in `tests/bugs/test_recovery.py`.

**Cost.** `ALTER WORKER` waits for most disks. A backup from before one needs `RECOVER` or `ACCEPT CATALOG`.
