# ops35: of two backups at once, one removed its own draft

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** With two timers and two files, 16 of 20 pairs had a "No such file or directory".

**Cause.** [ops21](ops21-a-backup-whose-files-are-not-kept.md) removes the drafts that began before the last backup ended, which could include the caller's.

**Fix.** It removes only other drafts that both that backup and this one have overtaken.

**Cost.** None.

**Tests.** `test_ops35_…` in `tests/bugs/test_backups.py`.

**Second try,** by an independent test at `366277be`. Of 120 backups, four at a time, 67 succeeded and no draft stayed. 37 said that they were overtaken, and at least 12 failed obscurely, probably for the same reason.
A backup that fails now says so if it was overtaken.
