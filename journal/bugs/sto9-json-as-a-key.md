# sto9: a `json` column was accepted in a key

**How it showed.** Every `INSERT` then failed with 42883.

**Found by** an independent test of stored tables and the catalog.

**Cause.** Nothing asked whether a key's values can be compared.

**Fix.** `CREATE TABLE` refuses it with 42704, as PostgreSQL does.

**Cost.** None.

**Tests.** `test_sto9_…` in `tests/bugs/test_storage.py`.
