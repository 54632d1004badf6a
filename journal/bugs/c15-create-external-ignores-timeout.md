# c15: `CREATE EXTERNAL TABLE` ignored its timeout

**How it showed.** With `statement_timeout = '2s'`, a store that never answered held it for 60 s.

**Cause.** The whole statement ran uninterrupted, which only its change to the catalog needs.

**Fix.** Looking at the files is a step of its own, which changes nothing and is dropped by a timeout or a
cancel.

**Tests.** `test_c15_…` in `tests/bugs/test_stability.py`.

**Cost.** None.

**Second try.** Loads from a silent store, a table with stated columns and a silent Iceberg catalog all obeyed the
timeout. `COPY … TO` the silent store did not, which became a bug of its own.
