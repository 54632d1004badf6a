# n9: an upgrade from `2a11e0a` changes `numeric(38, 20)` and seeded samples (open: it cannot be known)

**How it shows.** Such a column becomes a plain `numeric`, and `TABLESAMPLE … REPEATABLE` of a stored table gives other rows than before, once.

**Found by** a review of what the docs and the journal admit.

**Why it stays.** That version stored a plain `numeric` as `numeric(38, 20)`, so nothing says which was declared. The plain type rounds no value, so it is the
safe guess. Its samples depended on the names of files, which each merge changed (s29). There is thus no one earlier sample to keep.

**Not chosen.** To read the declaration from the history of queries. That is pruned, is not replicated, and does not give the types of a `CREATE TABLE AS`. To guess the other way would round every plain `numeric`.

**Tests.** `test_n9_…` in `tests/upgrades/test_versions.py`. One is expected to fail. One shows that the two columns were stored with the same bytes, and one that a cast mends it. Both changes are among [the steps of that upgrade](../../docs/upgrading.md).
