# ops34: a backup of a stale catalog replaced a good one

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A timer's `backup` ran between a failover that lost commits and `RECOVER`. The new backup named files that were gone.

**Cause.** `backup` goes on when the replicas do not confirm it, and could not tell a missing quorum from a stale catalog.

**Fix.** A coordinator notes in the catalog that it has found it stale. An unconfirmed backup replaces no file while that note stands, or while a database that has failed over
or been restored waits for its proof. It can still be made under a new name.

**The remainder,** a catalog that no coordinator has judged yet, is [ops42](ops42-a-restored-catalog-replaces-a-later-backup.md).

**Cost.** That refusal, and one more read for each proof.

**Tests.** `test_ops34_…` in `tests/bugs/test_histories.py`.

**Second try,** by an independent test at `366277be`. It found ops42.
