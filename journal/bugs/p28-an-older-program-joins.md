# p28: a node of an older program was not refused

**How it showed.** A worker of `2a11e0a` joined a later coordinator as `active`, and every query then failed with XX000.

**Cause.** The version that nodes compare was the package's, `0.1.0`, and no change of the protocol had raised it.

**Fix.** That version now ends in a digest of the program's sources and its lock file (`crates/pivotwell/build.rs`). A number
for the protocol would have been forgotten again, and would not cover plans and hash functions.

**Tests.** `test_p28_…` in `tests/bugs/test_admitted.py`.

**Cost.** Nodes of different sources never mix, also where they could have. An upgrade stops the coordinators first, as the
documents have always asked.

**Second try.** Real programs of `2a11e0a` and `8357d6af` were started as a worker and as a second coordinator. All
four were refused, and queries went on.
