# ops19: `restore` laid another file's log over a backup

**How it showed.** A backup was copied over a lost `catalog.db`, beside that one's log, and restored from there. The result was proven current, lacked a table and a row, and had their files deleted.

**Found by** an independent test of the operator's tools.

**Cause.** `restore` read any log that lay beside its source.

**Fix.** It makes the check of [ops23](ops23-cold-copy-beside-a-later-log.md), and restores the file alone if the log is another's. That catalog is merely stale, and `RECOVER CATALOG` brings it up to date.

**Cost.** None.

**Tests.** `test_ops19_…` in `tests/bugs/test_foreign_logs.py`, with a backup and with a cold copy.
