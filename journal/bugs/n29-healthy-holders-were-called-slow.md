# n29: healthy workers were called slow, and their outputs computed again

**Found by** runs on 512 rented machines, and [reproduced on one](../false-alarms.md).

**Showed.** With no fault, a hot key or uneven machines got as many holders called slow as a query may. All their readers were made again.

**Cause.** One second of complaints was a verdict, whatever it would cost. And a holder of a hot key was allowed time by all its rows, not by those that were read.

**Fix.** The verdict waits until readers have waited as long as the recomputation would hold them up. A complaint does not count if its reader
reads a hot bucket of which the holder has twice an even share.

| With no fault | Called slow | % repeated | Seconds |
|---|---|---|---|
| Timed simulator, 240 workers, even join | 4, now 0 | 29, now 1 to 2 | 37, now 18 to 20 |
| The same, 512 workers, skewed join | 32, now 1 | 53, now 3 | 129, now 28 |
| Test bed, 64 workers, hot key (two runs) | 4, now 0 and 1 | 4 to 6, now 2 and 4 | Not comparable |

**Cost.** A holder that really is slow is put up with for longer. `slow-holder` on five workers took 1.9, 2.1 and 2.1 times a calm run, where the baseline has 1.3 to 1.4.
That was the quick build on a busy machine. A single false verdict still occurs.

**Tests.** `n29_…` in the timed simulator, which was expected to fail, and in `slow_holders.rs`.
