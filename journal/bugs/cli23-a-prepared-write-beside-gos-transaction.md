# cli23: Go's `tx.Stmt` committed at once, so a rollback left half of a transaction

**Found by** an independent test of the fix of [cli5](cli5-transactions-shared-one-id.md), which caused it, with Arrow's `database/sql` driver.

**How it showed.** `tx.Stmt(insert).Exec(1)`, another insert, and `tx.Rollback()` all succeeded. The first row stayed.

**Cause.** That driver reuses a handle which names no transaction, and such a call commits by itself.

**Fix.** From Go, such a handle runs in the open transaction, but may neither change anything nor end it: 25001. From any client, a `COMMIT` or a `ROLLBACK` beside a transaction is refused too. It succeeded, and did nothing.

**Not chosen.** To let the write join. Arrow's bare client for Go sends the very same calls and means it to commit by itself, so another goroutine's rollback would undo a confirmed write.

**Cost.** Go programs must write by `tx.Prepare` or `tx.Exec`. A bare Go client's prepared query sees its connection's uncommitted rows. A handle that was prepared inside a transaction still ends with it.

**Test.** `test_cli23_…` in `tests/bugs/test_outcomes.py`.

**Second try.** An independent test found cli32.
