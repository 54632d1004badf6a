# o8: some windows held a whole partition

**Showed.** `first_value` over many peers, `lead … IGNORE NULLS`, and `regr_count` to the partition's end
failed with 53200 on a small worker.

**Cause.** Each went to DataFusion's streaming operator, which held the rows, or had no reverse.

**Fix.** The frames of a4 compute them from the tape. `lead` and `lag` under `IGNORE NULLS` are the nth
counted row of a frame on one side.

**Tests.** `test_o8_a_window_whose_frame_does_not_slide_spills` and `test_o8_lag_and_lead_pass_over_nulls`.
The second caught a first try that lost the offset, which DataFusion leaves out of a bound call's arguments.

**Cost.** `lag … IGNORE NULLS` no longer streams: it waits for its partition's end.

**Second try.** Twenty-three calls over a partition of 600,000 rows on 192 MiB. Those with an offset of 400,000 did not
end ([o13](o13-windows-that-reach-far.md)), and the others agreed with PostgreSQL.
