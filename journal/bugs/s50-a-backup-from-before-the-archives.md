# s50: a backup from before an upgrade could not be recovered from

**How it showed.** Upgrade from `2a11e0a`, insert, and restore that version's backup: `RECOVER CATALOG` lacked the archives' key, and the insert was lost.

**Cause.** The key was drawn at the upgrade, so no earlier backup had it.

**Fix.** If the catalog has users, the key is derived from the secret that it has had since the first of them. The secret is the message of the HMAC and not its key, since
as a key it signs any name that a stranger logs in with. Without users a backup has no secret, so each start warns until a new one is made.

**Rejected.** A key derived from the cluster's id would serve those too, but every worker knows that id, and the archives would later hold passwords' verifiers.

**Tests.** `test_s50_…` in `tests/bugs/test_upgrade.py`, and `tests/upgrades/`.

**Cost.** None. A cluster that `40717ff6` has already upgraded keeps its random key, so its backups from before that still lack it.

**Second try.** By reading only. The key is a signature of the users' secret, and nothing that a client sees is derived from that secret in the same way.

**The remainder** was shown by an independent test of the limits that the docs admitted: without users, a confirmed view could not be recovered. The rejected key is now used
for as long as the reason against it does not hold, which is until the first user. That user is refused until a newer backup exists. To refuse every change until then
would have stopped upgraded clusters. For a cluster that `40717ff6` upgraded, each snapshot now begins with the key, sealed by the users' secret. The cost is
that such a cluster without users has replicas which a worker could read. Still left is a backup without users whose cluster an earlier release has upgraded
and has since given a user, or that `40717ff6` upgraded.
