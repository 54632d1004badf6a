# rec28: a write that was rolled back on a full disk stayed `finished`

**Found by** an independent test of clients under load and faults.

**How it showed.** The catalog's disk was full for 2 s, as a client sent `ROLLBACK`.

**Cause.** The recorder tried a change again only while the database was away, and dropped one that it refused.

**Fix.** It keeps up to 4,096 refused rollbacks and publications, and tries them again each second.

**Cost.** None.

**Tests.** `rec28_…` in `crates/catalog/src/history/tests.rs`.
