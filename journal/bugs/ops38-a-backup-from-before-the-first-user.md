# ops38: a backup from before the first user could not read a later snapshot

**Found by** the test of [ops30](ops30-a-password-file-outdates-the-only-backup.md). No release has it.

**How it showed.** `RECOVER` said that the catalog lacked the replicas' key, though it had it.

**Cause.** Since the remainder of [s50](s50-a-backup-from-before-the-archives.md), a snapshot begins with the key, sealed by the users' secret. A catalog without that secret took it for damage.

**Fix.** A sealed key that cannot be opened is passed over.

**Cost.** None.

**Tests.** `test_ops38_…` in `tests/bugs/test_upgrade.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
