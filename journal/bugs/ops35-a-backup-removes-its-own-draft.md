# ops35: of two backups at once, one removed its own draft

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** With two timers and two files, 16 of 20 pairs had a "No such file or directory".

**Cause.** [ops21](ops21-a-backup-whose-files-are-not-kept.md) removes the drafts that began before the last backup ended, which could include the caller's.

**Fix.** It removes only other drafts that both that backup and this one have overtaken.

**Cost.** None.

**Tests.** `test_ops35_…` in `tests/bugs/test_backups.py`.
