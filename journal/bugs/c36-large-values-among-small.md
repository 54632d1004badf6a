# c36: a few large values among many small ones could not be sorted or grouped

**How it showed.** On 192 MiB, a window or a `GROUP BY` over 100,000 short texts failed with 53200 if some were of 640 KB or 3.8 MB.
So did `SELECT DISTINCT` of 40 values of 3.8 MB. The largest row there is 4.8 MiB.

**Cause.** DataFusion's sort and its aggregate's spill count their batches in rows. Large values that were far apart meet in one sorted
batch. Batches of one row avoid that, but then each costs far more than it reserves.

**Fix.** An attempt that has one row in a batch, or is alone with at most 32, uses a sort of ours, which measures bytes (`compile/wide_sort.rs`).
Its final aggregate sorts the states with that, and so holds only one batch's groups.

**Test.** `test_c36_…` in `tests/bugs/test_budgets.py`.

**Cost.** Such an attempt always uses the disk, and sorts all its rows for a `LIMIT`.
