# ops37: a backup has a key that a later restore has replaced (open)

**Found by** an independent test of the fixes to the operator's tools.

**How it shows.** A cluster from before the replicas has no users. After its upgrade come Monday's backup, a recovery from a backup of the old version, Tuesday's backup and the first user.
`RECOVER` from Monday's backup is then refused for the lack of the key. Tuesday's, without which the user is refused, works.

**Cause.** The restore of a backup without a key draws a new one.

**Tried,** on paper. The replicas cannot carry Monday's key to that restore, since workers can read them until the first user. Nothing that the old backup has is secret, so no key can be derived from it.
The replicas could carry a public key for each backup, to which later keys are sealed. That needs lasting private keys, which `ring` does not offer for key agreement, and a new kind of record. It was not built.

**Test.** `test_ops37_…` in `tests/bugs/test_upgrade.py`, expected to fail.
