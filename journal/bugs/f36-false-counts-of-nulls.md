# f36: a false count of NULLs ruled out rows, and an unknown one made a file corrupt

**How it showed.** `s IS NULL` found nothing in a categorical as Arrow wrote it before version 6, with a count of 0
(ARROW-12513). A count of -1 failed the file with `XX001`. Both footers were forged, by `tests/fuzz/bounds.py`.

**Cause.** Only bounds were ever doubted. The library rejects a negative count.

**Fix.** Statistics of those writers' dictionaries of bytes are dropped, and so are any with more NULLs than values.
A count of -1 is passed over.

**Test.** `test_f36_…` in `tests/bugs/test_files.py`.

**Cost.** Files of those versions skip nothing by most of their strings.

**Second try.** 39,753 random filters on 398 tables, forged in twelve ways, gave the right rows.
