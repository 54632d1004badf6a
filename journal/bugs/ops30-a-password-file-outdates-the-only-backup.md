# ops30: a password file made the only backup useless

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A cluster of `2a11e0a` without users was upgraded with `--admin-password-file`. Its backup could then not read the replicas.

**Cause.** [s50](s50-a-backup-from-before-the-archives.md) refuses the first user by a mark that is made with the key. The file's user came before the key.

**Fix.** The check makes the key first. That start is refused until `pivotwell backup` has run. The finder's second case is [ops37](ops37-two-keys-for-one-cluster.md).

**Cost.** That refusal.

**Tests.** `test_ops30_…` in `tests/bugs/test_upgrade.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
