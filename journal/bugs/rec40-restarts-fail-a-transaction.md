# rec40: restarts of the catalog's database in a row fail a transaction

**Found by** an independent test under load and faults.

**How it shows.** The database crashes and starts two or three times in a row, and loses nothing. A write inside `BEGIN` gets 40001, "may have been replaced". Nothing is changed, and single restarts pass.

**Cause.** The fix of [rec39](rec39-restarts-of-the-database-in-a-row.md) tries again only a read, or a write that is alone in its transaction.

**Fix.** A write in a block is taken back as if to a savepoint, and runs again. That is as if it had begun later. It still fails if it has merged the transaction's earlier files.

**Test.** `test_rec40_…` in `tests/bugs/test_failover.py`, with `-m long`.
