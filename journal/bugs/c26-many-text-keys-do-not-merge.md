# c26: an aggregate with many keys of text spilled, and could not read it back

**How it showed.** In the second try at c11. On 192 MiB, `INTERSECT ALL` and `GROUPING SETS` over 40 short texts failed
with `53200`, also with the worker to themselves and 32 rows in a batch.

**Cause.** While DataFusion merges spilled groups, its builder for each key of the type `Utf8View` keeps what it has
already given out, up to 2 MiB. So the merge needs megabytes for each key, however few groups are open.

**Fix.** An attempt that runs alone for want of memory groups by keys with offsets, whose builder lets go.

**Test.** `test_c26_…` in `tests/bugs/test_stability.py`.

**Cost.** Such an attempt copies its keys once more.

**Second try.** Keys of `text[]`, and `EXCEPT ALL`, ran. With 40 keys of `bytea` the scan was refused once, on a loaded
machine, and ran three times of three later. That is c31.

**Review of the replaced test.** The new one has the same budget, rows, statements and counts, on a view in place of a stored table. So it is as
strict about the merge. The old one is c31's, unchanged, and guards nothing for as long as it is allowed to fail.
