# q17: a `RANGE` whose bound overflowed took in the NULLs

**Showed.** With a key or an offset near the end of its type, a frame counted the rows whose key is NULL, or
lost them. Also found as t0.

**Cause.** When the addition fails, DataFusion takes the partition's edge for the bound, and the NULLs lie
there.

**Fix.** `compile/window/places.rs` puts each key on a line of 128-bit numbers. Offsets saturate one short of
the NULLs' place. Every `RANGE` with an offset goes that way, in memory too. Where a timestamp's bound leaves
the calendar, we answer and PostgreSQL raises 22008.

**Tests.** `test_q17_a_range_whose_bound_overflows_takes_in_no_nulls`,
`test_t0_a_range_that_overflows_keeps_nulls_apart` and `test_q17_no_offset_of_a_range_reaches_the_nulls`. t0's
cases read no table, so they passed only after q9.

**Second try.** Twelve kinds of key and offset, three frames, both directions, against PostgreSQL, and
ascending also on disk. Only an offset of a month differed, on disk, where the sum does not grow with the key.
