# n41: with a hot key, a query did not finish on 240 starved workers

**Found by** [the study of false alarms](../false-alarms.md#240-workers).

**Showed.** With a thirtieth of a core each and no fault, 15 workers were called slow and 2 to 25 cut off. Neither query had ended at its limit, of 100 and 150 s.

**Cause.** All readers of a hot key wait for its few holders, which got those called slow. Each verdict deleted outputs, stopped all readers and never expired.

**Fix.** Waiting for the holder of a hot bucket is no complaint ([n29](n29-healthy-holders-were-called-slow.md)), and suspicion destroys no work ([n14](n14-stalls-destroyed-work.md)).

The study's second run was repeated once, with the quick build and a limit of 420 s. It gave the exact answer in 140 s. Two workers were called slow,
and 625 readers were made again, where 2,373 had been. The old program was never given that long, so only the counts compare.

**Left.** Workers that starved still miss the deadline of a read. Three were called cut off, seven outputs could not be read, and 41% of the work was repeated.

Two more runs, with the quick build on six cores that other work shared:

| Workers, and cores for each | Outcome | Repeated | Verdicts |
|---|---|---|---|
| 100, 0.02 | Exact in 33 s | 7% | 1 slow |
| 240, 0.033 | Not ended after 300 s | 59% | 15 slow, 49 silent, none cut off |

The second had less than half of the processor time that it asks for. Its busiest holder sent 31 MB, and the median one nothing. Ten outputs were unreadable, and 655 readers lost their input.
So to drop the verdict "cut off" would not mend it.

**Why it stays open.** A starved holder sends no byte for longer than a read's deadline, while its machine accepts connections. So does one behind a proxy that passes nothing on, and a reader cannot tell them apart.
The holder would have to report how far behind its serving is, or a hot bucket would have to be relayed. The first is a feature and the second work on speed. Neither was tried.

**Cost.** The ledger counts each hot bucket's rows by holder.

**Tests.** `n41_…` in `ledger/hot_buckets.rs`. What is left is shown by `test_n41_…` in `tests/bugs/test_stalls.py`, with `-m long`, which is expected to fail.
