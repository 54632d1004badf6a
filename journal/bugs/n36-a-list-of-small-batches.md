# n36: a list that was collected from small batches took minutes

**Found by** CI. `array_agg(id) OVER ()` of six million rows met its timeout of 120 s, where it usually fails with 53200 in 3 s.

**A wrong guess** was a wait for the worker's other attempts. On one worker of 192 MiB the query hangs by itself, and used 60 s of processor in 60 s.

**Cause.** DataFusion's `array_agg` keeps each batch, and visits them all to tell its size, which operators ask for after each batch. A refused allocation leaves a batch 32 rows, and whether
the window met one depended on its neighbour. A wide constant leaves a batch one row.

**Fix.** `aggregates/lists.rs` wraps both accumulators, and measures them only when their input since the last measurement could be an eighth of their size.
With `DISTINCT`, or an order that DataFusion keeps itself, the size is still measured each time.

**Cost.** Between measurements the size is an estimate.

**Tests.** `test_n36_…` in `tests/test_memory.py`, and `n36_…` in `lists.rs`, which counts the measurements.
