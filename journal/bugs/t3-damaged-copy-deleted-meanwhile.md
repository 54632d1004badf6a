# t3: a test read a damaged copy that had just been deleted

**How it showed.** `test_a_file_with_no_good_copy_is_named` failed once in 32 runs.

**Cause.** The test was wrong. It listed a file's holders and then read each. The keeper may make the new copy on a third disk, and then
deletes the damaged one.

**Fix.** A missing file counts as no copy. The test waits for exactly two copies that are both good, and asserts at each look that a good one
exists. The old one would also have passed with no holder at all.

**Test.** `test_a_file_with_no_good_copy_is_named`, replaced.

**Cost.** None.
