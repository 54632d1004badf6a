# a4: a window that spilled lost peers

**Showed.** In a frame that ends at `n PRECEDING`, rows with a NULL key got a result for each batch, and not
one for all. It took only a partition that did not fit. Also found as o2.

**Cause.** DataFusion's streaming operator answers such frames without waiting for later batches.

**Fix.** Frames of a partition on disk are now ours, in `compile/window/frames.rs`. Each edge of the frame
reads the tape by itself and only moves forwards, so no peers are held and no batch matters. That replaced
three special cases.

**Tests.** `test_a4_a_window_that_spills_gives_rows_with_a_null_key_all_of_their_peers`,
`test_o2_null_keys_share_one_range_in_a_partition_that_spills`, and `test_frames.py`, which holds every pair
of bounds against PostgreSQL.

**Cost.** A call over a partition on disk reads it up to five times, where it was once.

**Second try.** Twelve types of key were held against PostgreSQL, in memory and spilled. One differed: an offset of months does
not keep the order of keys at a month's end, so reading the tape backwards gave other frames. Such a frame is no longer reversed.

**Another try.** `tests.fuzz.windows` draws frames at random. It found o14, which does not depend on spilling.
