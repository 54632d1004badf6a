# run7: `array_agg` of long strings failed with 53200, though each list was small

**Found by** an independent test of the fix of n36. 20,000 groups failed on 192 MiB when the later rows had 4.8 kB each.

**Cause.** DataFusion's accumulators count 16 bytes for a string view, and nothing for the string. So the aggregate never spilled.

**Fix.** `aggregates/lists.rs` counts the strings, at any depth. It first copies those that would keep other rows' strings alive, so that the count is what is held.

**Cost.** That copy, for filtered or sliced input.

**Tests.** `test_run7_…` in `tests/bugs/test_worker_room.py`, and `run7_…` in `lists.rs`.
