# lak8: `REPEATABLE READ` gave two answers for an Iceberg table

**Found by.** An independent test of files, buckets and Iceberg.

**How it showed.** A column was dropped and another renamed to it, and the transaction read 2 after 1.

**Cause.** The transaction was held only to the files.

**Fix.** It is also held to each column's place, id, type and mapped names, and gets 40001 if one changes. A column that is added at the end changes none.

**Cost.** More transactions must be run again.

**Test.** `test_lak8_…` in `tests/lake/test_iceberg.py`.

**Second try.** It held under six changes.
