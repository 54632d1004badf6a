# lak24: a table whose only CSV file, `scans.dat`, was emptied counted 0

**Found by.** An independent test of the fixes of files.

**How it showed.** `count(*)` was 0 with no error. So it was if all of Hive's `00000n_0` were emptied, and one of `north` and `south` was not missed.

**Cause.** The fix of lak21 took an empty file for a mark unless a file with bytes had its shape.

**Fix.** It is also data if no file has bytes, or if it and a file with bytes both have no extension, unless its name has a word such as `done` or `ready`.
A list of words alone was rejected: beside `.csv` files, a mark of any name is harmless.

**Cost.** Among files whose names have no extension and no number, a mark of an uncommon name is refused with 22P04.

**Test.** `test_lak24_…` in `tests/lake/test_csv.py`.

**Second try.** A partition with only a mark held, as a filter does not narrow the listing of CSV. But `trigger` or `NO_DATA` beside `000000_0` was refused,
and so was a load of a folder with nothing else. Now a name without a number is no data beside numbered ones, and more words are marks.
Taking any lone word in capitals for one was tried, and let an emptied `SCANS` count 0. A file that is the location itself, such as `week_end`, is never a mark.
An emptied `b.dat` among `.csv` files is still taken for one.

**Fix of the rest.** An empty `b.dat` looks like an empty `load.trg`, and to refuse both would refuse ordinary folders. So a table keeps the shapes of the names that its files had when it was made.

**What is left** is an empty file of a shape that came later, or in a table of an earlier version. It may never have been seen with bytes, so nothing could be sure that it is no mark.
