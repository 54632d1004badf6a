# g14: `SELECT *` read a new file, and left its new column out

**How it showed.** A file with a second new column arrived before the second listing.

**Cause.** A statement was planned twice at most, and the second listing was not held against the plan.

**Fix.** It is planned until no table has grown meanwhile. After 32 plans it fails with `40001`.

**Test.** `test_g14_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Three files, each with a new column and a new field, arrived between listings. A query, a `UNION` and both
kinds of `COPY … TO` had them all. See also g22.
