# k48: after `COMMIT` in SQL, ADBC's `rollback()` undid nothing

**How it showed.** With autocommit off: `COMMIT` as a statement, an `INSERT`, and `rollback()`. The row stayed, and no
error was sent.

**Cause.** Flight SQL has no status byte, so the driver went on as if its transaction were open, and each statement
committed by itself.

**Fix.** When SQL ends a block that the driver opened, another begins. Only the driver's own call ends the chain.

**Tests.** `test_k48_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.

**Second try.** After ten ways to end the block in SQL, `rollback()` undid the next insert.
