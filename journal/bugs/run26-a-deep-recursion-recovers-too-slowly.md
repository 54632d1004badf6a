# run26: a deep recursion that lost its worker seemed to hang

**Found by** a run of the suite on `049e9064`, under a load of over three times the cores. The bug is as old as the ledger, and `3936fd77` has its loop.

**How it showed.** In `test_r6_a_pivot_after_starting_over_…`, a query of 4,000 rounds and 6.7 s did not end in 120 s after its only worker was restarted.
Its profile showed no wait and no start over: 7,073 outputs were lost, and were being recomputed steadily, at about 20 to 60 ms each.

**Cause.** The loss sets thousands of stages waiting, each for the one before. After each event the scheduler tried them all, and found each next one by a walk from the first.
So a part of recovery took time in the square of the lost rounds, and a part in their cube, on the thread that schedules all queries. The test's kill comes at 60% of a healthy run's time, so the rounds that it loses vary with the load.
The first guess, a race with the link's verdict `PeerIsolated`, was wrong.

**Fix.** The next waiting stage is looked up. A query that has attempts running stops after 128 stages that it cannot start, and estimates its need of slots from as many.
One that is at rest, or has stranded attempts, still tries them all, since no other turn is sure to come.

The test's scene, with one run for each figure, at a load of 80 to 150. Seconds are of the coordinator's CPU.

| Build | Attempts retried | Healthy | With the restart |
|---|---|---|---|
| `5d995b25`, release | 3,580, 4,858 and 5,106 | 2 to 3 | 17, 29 and 32 |
| `049e9064`, release | 1,776, 4,334 and 5,510 | 2 to 3 | 7, 24 and 40 |
| `044f2de5`, release | 5,558 and 6,256 | 2 | 34 and 47 |
| `044f2de5`, quick | 6,110 | 7 | 205 |
| With the look-up alone, quick | 2,127 and 3,752 | 5 to 6 | 13 and 25 |
| With the whole fix, quick | Five runs, from 1,936 to 6,309 | 5 to 6 | 14 to 17 |

The rest, about three healthy runs, hardly depends on what was lost, and was not explained.

**Cost.** While more than 128 older stages of a query cannot start, a later one that could waits for them, or for the query's running attempts. With fewer waiting stages nothing changes.

**Test.** r6's test is unchanged. `run26_…` in `ledger.rs` walks 500,000 waiting stages, which takes 10^11 steps in the old way, and was not run so.
No test pins the bound of 128, since only time shows it. Nobody but its fixer has tried to break the fix.
