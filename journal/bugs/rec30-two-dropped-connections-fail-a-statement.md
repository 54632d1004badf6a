# rec30: two dropped connections in a row failed a statement

**Found by** an independent test of load and faults.

**How it showed.** The database ended the coordinators' connections again and again for 2 s. Statements failed at once with 57P03, though they outlast 2 s without any database.

**Cause.** A transaction whose connection broke was run only once more.

**Fix.** It is run again for the 5 s for which a server is waited for.

**Cost.** A transaction that is always dropped fails 5 s later.

**Test.** `rec30_…` in `crates/catalog/src/database/tests.rs`.
