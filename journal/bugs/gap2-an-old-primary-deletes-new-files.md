# gap2: beside an old primary, a confirmed insert had no file

**How it showed.** A standby was promoted, and one of two coordinators stayed with the old primary. There the other was silent, so each of its new files was deleted.

**Found by** an independent test with two primaries.

**Cause.** That of [sto2](sto2-a-closed-epoch-taken-back.md), which also has the fix.

**Left.** Whichever side commits first wins. If that is the old primary, the insert is not confirmed, and the new primary's catalog is stale or has parted.

**Tests.** `test_gap2_…` in `tests/bugs/test_failover.py`.
