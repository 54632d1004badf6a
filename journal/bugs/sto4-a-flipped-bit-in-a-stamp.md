# sto4: one flipped bit on one disk made the whole cluster refuse

**How it showed.** With one digit of a worker's `tables/stamp` changed, it was ahead of the catalog, and every statement got 55000. The coordinator's own `stamp` did the same.

**Found by** an independent test of stored tables and the catalog.

**Cause.** Neither line had a checksum, so any hexadecimal number was believed to be a commit.

**Fix.** Both have one. A coordinator does without a damaged line. A worker's disk counts as emptied until it is told of a commit again.

**Cost.** None. The line of an earlier version is believed until it is next written.

**Left.** A disk that really was ahead, and has since been replaced, is named by the error but has no row in `system.workers`.

**Tests.** `test_sto4_…` in `tests/bugs/test_catalog.py`, and `sto4_…` in `crates/filestore/src/last_commit.rs`, which flips every bit.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
