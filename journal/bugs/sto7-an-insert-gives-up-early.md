# sto7: a lone `INSERT` got 40001 beside a loop of replacements

**How it showed.** It failed about once in sixty times, though it should go into the new table.

**Found by** an independent test of stored tables and the catalog.

**Cause.** A write that met its conflict before the commit was taken for a replacement, which gets only eight tries.

**Fix.** Only what is known to be a replacement gets so few.

**Cost.** None.

**Tests.** `test_sto7_…` in `tests/bugs/test_storage.py`.
