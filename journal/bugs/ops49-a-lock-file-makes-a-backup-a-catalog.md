# ops49: a timer's lock file made a backup a catalog

**Found by** an independent test of the operator's tools.

**How it showed.** `flock nightly.db.lock pivotwell backup --to nightly.db` worked only once.

**Cause.** Any file with a `.lock` beside it counted as a catalog.

**Fix.** One that has a backup's seal, and whose header shows that it was never opened as a catalog, does not.

**Cost.** None.

**Tests.** `test_ops49_…` in `tests/bugs/test_backups.py`.

**Second try.** It held in an independent test's own scenes.
