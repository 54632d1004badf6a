# ops37: a backup had a key that a later restore had replaced

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A cluster from before the replicas has no users. After its upgrade come Monday's backup, a recovery from a backup of the old version, Tuesday's backup and the first user.
`RECOVER` from Monday's backup is then refused for the lack of the key. Tuesday's, without which the user is refused, works.

**Cause.** The restore of a backup without a key draws a new one.

**Fix.** Each key is also an X25519 secret. The catalog keeps its public key among the rows that are replicated, so a recovery learns those of all earlier keys, and adds its own.
Once the records are secret, each snapshot begins with its key, sealed for each of the others. The first user begins such a snapshot. A cluster with one key writes what it wrote before.

**Rejected.** To carry Monday's key itself in the replicas, or to derive it from the old backup: until the first user, a worker can read both.

**Not covered.** A backup whose key no replica ever heard of, and one from a history that `ACCEPT CATALOG` gave up for the keyless backup's. `RECOVER` refuses those.

**Cost.** The library `x25519-dalek`, since `ring` has no lasting keys for key agreement. Each replica gets one new snapshot after the upgrade.

**Test.** `test_ops37_…` in `tests/bugs/test_upgrade.py`. It has three keys, and also shows that the keyless backup reads nothing once there is a user.
