# gap2: beside an old primary, a confirmed insert had no file

**How it showed.** A standby was promoted, and one of two coordinators stayed with the old primary. There the other was silent, so each of its new files was deleted.

**Found by** an independent test with two primaries.

**Cause.** That of [sto2](sto2-a-closed-epoch-taken-back.md), whose fix makes it safe.

**Fix.** With that alone, the old primary's commit beat any insert that took a second, and the new primary parted from the replicas. So the keeper also
waits until it has found no new file of that epoch for 10 s.

**Cost.** The files of a dead coordinator's writes may stay some seconds longer.

**Left.** A write that makes no file for 10 s loses to the old primary. It is not confirmed, and the new primary must be recovered.

**Tests.** `test_gap2_…` in `tests/bugs/test_failover.py`.
