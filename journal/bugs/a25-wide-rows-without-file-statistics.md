# a25: without file statistics, a short join of wide rows missed the fifth promise

**How it showed.** With `file_statistics = off`, the freight join `13_wide_rows` had a regret of up to 1.73 under `too_small`, and of up
to 1.69 on `2a11e0a` ([the runs](../cost-of-the-fixes.md)). It takes about 75 ms with true statistics.

**Found by** the timing of all the fixes against `2a11e0a`.

**Cause.** No samples were taken of a query whose tables all had under 100,000 rows, however wide. So only the catalog said how many documents there
were: one, where there were 346 of 140 KB each. They became the build side, and 47 MiB were written and broadcast in place of 1.4.

**Fix.** A query is also sampled if the tables that the footers have not counted have over 8 MiB in all. A sample reads only keys and filters.
`13_wide_rows` now has the same build side under all five lies. Its processor time was 0.87 to 0.97 of that with true statistics, against up to
1.57 before, in five runs each on a busy machine.

**Tests.** `test_a25_…` in `tests/bugs/test_pivots.py` counts bytes. The one in `test_admitted.py` counts time, and runs with `-m long`.

**Cost.** One round of samples for such a query. None with the default settings.

**Second try.** Wide rows in Parquet, CSV, a stored table and lists held under six lies. But the first fix looked at each table alone, and at its size in the
file. A tester got past it with a dictionary (163 MB moved in place of 6) and with a union of four tables of 15 MB.
Now the sizes are added up, and each is the larger of the file's and of its rows times their width.

**Seen on the way.** The search for an order takes a column that only a join's condition reads to be 8 bytes wide. So it can build on a wide table
with true statistics too.

**Another try,** by a tester. A union of 20 small tables, a dictionary of two long values, a column that is mostly NULL and one that compresses well, each under six lies, all moved 5.8 MB and no wide row.
