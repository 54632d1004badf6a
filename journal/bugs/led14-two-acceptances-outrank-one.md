# led14: `RECOVER CATALOG` deleted a table, if the cluster had been accepted twice before

**Found by** an independent test of a database with two primaries, and of other tests' leads.

**How it showed.** A backup was accepted on new workers, and a table made. The old workers returned, and `RECOVER` deleted the table and its files.

**Cause.** That of [ops1](ops1-a-recovery-rolls-the-catalog-back.md): histories were ordered by their number of leaps.

**Fix.** That of ops1.

**Cost.** That of ops1.

**Tests.** `test_led14_…` in `tests/bugs/test_histories.py`.
