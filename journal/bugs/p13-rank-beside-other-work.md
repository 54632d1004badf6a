# p13: a `rank()` that can spill fails with 53200 beside other work (open)

**Showed.** Twelve times in five runs of the check of promises on workers of 192 MiB, with no fault, and never on 256 MiB.

**Cause.** Not isolated. The suspects were pages of code (o9), other queries' programs (c9) and batches too large to merge (c11).
All three have been fixed since.

**Tried.** The calm scenario with seed 170 on 192 MiB ran once on `2a11e0a` and once on `8345ee1`, and met no 53200 on either.
`test_p13_a_rank_spills_beside_other_work_on_a_worker_that_has_run_much_code` runs that query three at a time, with 124 MiB of code
resident. It passed three times of three on both. So nothing yet fails without those fixes, and the bug is not called fixed.
