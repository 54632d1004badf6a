# sto8: `ALTER TABLE IF EXISTS` got 42P01

**How it showed.** Beside drops and replacements of its table, about one in fifty failed with 42P01 or 40001.

**Found by** an independent test of stored tables and the catalog.

**Cause.** The table went between the look at its name and the edit.

**Fix.** That is a conflict, so a lone statement runs again.

**Cost.** None.

**Tests.** `test_sto8_…` in `tests/bugs/test_storage.py`.
