# led15: the last backup had no files after an older one was accepted

**Found by** an independent test of a database with two primaries, and of other tests' leads.

**How it showed.** Monday's backup was accepted, and then Tuesday's. The table gave XX001, with both copies in `set-aside/`.

**Cause.** Nothing ever looked into that folder.

**Fix.** An inventory lists it. A disk takes back each file that the catalog names, before its round judges the copies.

**Cost.** One more listing of a folder in each inventory.

**Tests.** `test_led15_…` in `tests/bugs/test_histories.py`.
