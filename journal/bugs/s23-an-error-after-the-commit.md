# s23: an `INSERT` ended in an error, and its row was there

**Showed.** An `INSERT` whose `set_config` was refused gave 25001, and had stored its row.

**Cause.** The session applied `set_config` after the write had committed. `DROP … CASCADE` likewise committed twice.

**Fix.** The commit is the last step of a statement (`session/transaction/commit.rs`), and a cascade is two edits of one
transaction. After 08007, a `ROLLBACK` or `COMMIT` that follows fails with 08007 too.

**Test.** `test_s23_…`. **Cost.** None.
