# c31: a scan of 40 stored texts is refused now and then on 192 MiB (open)

**How it showed.** The first test of c26 failed on a loaded machine, and so had its like with `bytea`. The merge that c26 mended
went well. But a later scan asked for 37 MiB, for a page of each column, and was refused though it had the worker to itself.

**Cause.** Not isolated. Such a worker can reserve 48 MiB, and only if the process has that much room. What earlier attempts have
left resident seems to decide.

**Test.** `test_c31_…` in `tests/bugs/test_stability.py` is that test, unchanged and expected to fail. The test of c26 now
computes the same rows and scans none.

**Not tried.** A scan that runs alone could take from the margin, as a sort's merge does. Smaller pages in wide stored files would do too.
