# One wide state made a sort quadratic

**The problem.** `test_c27_…[whole-distincts]` passed its limit of 120 s on a busy machine. It groups 1.5 million rows on a worker of 192 MiB.
The first guess was the new profile, but `40717ff6` took 106 s and the new program 108.

**Cause.** `perf` put 93% of the time in DataFusion's external sort, and 59% in `interleave`. The sort counts its batches in rows, so the widest row
sets their size, and the state of `approx_distinct` is one wide row among millions of narrow ones. Its merge looks at every input batch for each
batch that it gives.

**Fix.** Below 256 rows a batch, `aggregate/sorted.rs` uses the sort that counts bytes. The threshold is a guess, and no other was tried.
A tenth of the test's rows took 3.7 s before and 0.6 s after ([method](cost-of-the-fixes.md)).
