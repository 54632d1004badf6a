# c13: footers were bounded one by one, and not together

**How it showed.** 96 hostile footers took a coordinator past 3 GiB.

**Cause.** Each core decoded one, in up to 512 MiB, and nothing stopped at an error or a cancel.

**Fix.** Footers are decoded side by side in 16 MiB each. Larger ones are begun again, one at a time, on one
thread. The work ends at the first error or with its statement. What a statement keeps may take 512 MiB, and
the process keeps at most as much of row groups' bounds.

**Test.** `test_c13_…` in `tests/bugs/`.

**Cost.** Large footers are read twice, and wait for each other. Beyond the limit on bounds, only the workers
skip row groups.

**Left.** A lock around large footers, on the threads that had found them, was tried first. The coordinator
still passed 3 GiB.

**Second try.** Sixteen `CREATE EXTERNAL TABLE`s at once over those footers, and sixteen loads, were refused with the
coordinator at 921 MiB.
