# s23: an `INSERT` ended in an error, and its row was there

**Showed.** An `INSERT` whose `set_config` was refused gave 25001, and had stored its row.

**Cause.** The session applied `set_config` after the write had committed. `DROP … CASCADE` likewise committed twice.

**Fix.** The commit is the last step of a statement (`session/transaction/commit.rs`), and a cascade is two edits of one
transaction. After 08007, a `ROLLBACK` or `COMMIT` that follows fails with 08007 too.

**Test.** `test_s23_…`. **Cost.** None.

**Second try.** Sixteen texts that write and then set, cancel, export, grant or drop something were sent as one message,
as a pipeline and over Flight SQL. Each either failed or changed the tables, and never both.
Nine statements that fail after an insert, by a bad setting, a late error, an export or `ALTER WORKER`, left no row.
