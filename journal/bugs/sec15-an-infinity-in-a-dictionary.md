# sec15: the audit passed, and the real scan failed

**Found by** an independent test of the fix of [sec11](sec11-a-view-larger-than-the-disks.md), which caused it.

**How it showed.** A file had a dictionary and a page index, and an infinite date on a page that the view rules out. Which conditions got 0A000 gave another hidden row's pay.

**Cause.** A scan refused any entry of a column's dictionary, so every page that it decoded failed. The audit decoded none.

**Fix.** Only the entries of the rows that are read count. **Cost.** None, unless a dictionary has such an entry.

**Test.** `test_sec15_…` in `tests/bugs/test_hidden_values.py`.
