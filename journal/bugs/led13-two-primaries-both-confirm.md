# led13: two primaries each confirmed an insert, and one was lost

**Found by** an independent test of a database with two primaries, and of other tests' leads.

**How it showed.** One coordinator stayed with the old primary. An insert at each was confirmed, and the first was then gone.

**Cause.** The disks refused the second record. Its next try listed all that each disk had last said as known to the catalog, and so covered the first commit.

**Fix.** `Epochs::replaceable_on` makes that list from the catalog alone. Nothing is sent to a disk that is ahead, and no record is reused without a proof.
Two more ways were found by reading, and closed. A late inventory could clear a disk's state of being ahead: now only the catalog can. And a snapshot of a
lower revision could be put under another history's records: now the replica must have gone through it.

**A plain failover.** The sender need not be on a second primary, only proven before the other's record arrives. But with the old primary down, that record's
coordinator fails its last look at the database, so the commit that could be covered was never confirmed. This is by reasoning and by the simulation's
failovers in mid-commit, and was not shown on processes.

**Cost.** None.

**Tests.** `test_led13_…` in `tests/bugs/test_histories.py`.
