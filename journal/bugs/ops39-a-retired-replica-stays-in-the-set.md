# ops39: a dead replica stayed in the set after its retirement

**Found by** a reading of the code for what was left of s49 and n32.

**How it showed.** One of three workers died, the coordinator restarted, and the worker was retired. It stayed a replica for good, so each later `RECOVER CATALOG` waited for it and failed with 55000.

**Cause.** The review of the set knew of a retirement only from the disks that had joined this coordinator. Any other member was merely overdue, and three such stay three.

**Fix.** For a member that has not joined, the review asks the catalog whether it is retired.

**Cost.** None.

**Test.** `test_ops39_…` in `tests/bugs/test_retirement.py`.
