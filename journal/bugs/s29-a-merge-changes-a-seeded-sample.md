# s29, L21: a merge changed a seeded sample

**How it showed.** `TABLESAMPLE BERNOULLI (50) REPEATABLE (7)` took others of the same 100 rows once their file had
been merged with seven more.

**Cause.** Whether a row was taken depended on its file's location and its place in the file, and a merge changes those.

**Fix.** A stored table's rows are numbered in the order of their commits, and the sample goes by that number. A merge
keeps the order of its rows and records their numbers, as ranges. Other files need no record, since they fill the gaps.

**Test.** `test_s29_…` in `tests/bugs/test_limits.py`.

**Cost.** A file's description in the catalog has a new last part, which older rows may lack. A slice names a range more
for each stored file. A seed takes other rows of a stored table than it did before this change.

**Tried.** Only thought through: a hash of the row's values would take equal rows together, and a hidden column would
have to be read before any other.

**Second try.** Both kinds of sample kept their rows through 40 more inserts at two coordinators, after a transaction of
21 inserts that overlapped another's, on both catalogs.
