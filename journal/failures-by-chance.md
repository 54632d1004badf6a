# Tests that failed by chance, and why

## The problem

A whole run failed on one test, `test_short_runs.py::…[loads]`, which had failed before and been given more tries. To find its kin, we
counted how often each scene met its case, and repeated the tests that draw their workloads. Three of the failures were the product's.

## The product's

| Test | Rate | Cause | Now |
|---|---|---|---|
| `…[past]` | 1 of 8 runs | A delete emptied a file while a compaction copied it. The copy was born with those rows deleted, and a read as of a time between the two commits took them for live. Its count of rows noticed, so it failed with XX001 and gave no wrong answer. | A file's deletions count unless a later commit made them. The model in `manifests/tests/deleting.rs` now reads earlier versions too, and fails without the fix. |
| `…[past]` | 1 of 8 runs | `INSERT … RETURNING` looks its table up three times, and compared only the ids. After an `ADD COLUMN` between two of them it failed with 42703. | It compares versions, and is planned again. The new test failed 2 of 6 runs before. |
| `test_c10_…` | 1 of 5 whole runs | Two delays raced, below. | A task's lack of memory on a degraded worker does not count while a restart is under way. |
| `test_r1_…` | Took 210, 402 and over 600 s | Copies of the planner, below. | See there. |

**c10.** With two workers, the one that restarts hands its replica over, and a new one is wanted that has nowhere to go. That keeps it
for the whole 25 s of its drain. Meanwhile the other degraded worker failed the report's task twelve times, which takes 15.5 s. The fresh
worker came 16.5 s after the report began, or a second sooner. The test's times, 30 s or 44 s, had shown the two paths all along.
The needless 25 s remain: letting that worker go sooner changes when unrepeatable rows have one copy, and was not simulated.

**r1.** The suspect was the divided windows of `81f75929`. They only multiply the query's stages, to 2,200 under chaos. A quarter of
the seeds have the planner pause after every step, and each pause copied the whole planner: 4,400 copies, for 30 s of the coordinator's time against 3.7 s.

| Part of the copies | Share of the coordinator's time | Now |
|---|---:|---|
| The 32 plan versions that are kept for the profile, which the scheduling thread then freed | 46% | Shared. This helps any query on 128 slots or more. |
| The plans of version 1 | About 5% | Shared |
| Stages and exchanges | 70% of what was left | Still copied. Chaos pauses a query with over 48 stages less often, in proportion. |

In a release build the slow seeds now take 12 s of the coordinator's time, against 5 s for the others, on a busy machine. Thinning only the pauses before planning gained a quarter, since most came from inside reviews and launches. To share each stage until it is
changed would also serve large clusters, and was not tried.

## The tests'

**loads.** The product gathers as it did: its code had not changed. An insert is queued only if over five statements write at its coordinator,
and a group of two needs three such inserts into one table within one commit. Of 500 statements about 35 were queued, and 2 to 4 groups
had several, on a busy machine. Why the failed run had none in 2,572 is not known. Reads grow with the tables, so writers probably meet less often as a run goes on.
Now one insert in sixteen brings a burst of sixteen. Eight runs had 20 to 27 groups of several, and 4 to 12 of those under a fault.

**The other scenarios** each check that their faults struck something. In single runs that was this close:

| Check | Times met in a run |
|---|---|
| A confirmed write had an attempt retried: `keys` | 1, 3, 3, 4, 7 |
| The same: plain writes | 3, 5 |
| An answer was taken over in mid-stream | 3, 3 |
| A query that had been parked completed | From at most 4, 4 and 7 that were resumed |
| A read had an attempt retried | 7 to 27 |

A mean of three is missed about once in twenty runs, if the faults are independent. So a run now goes on, with up to 60 further faults, until the checks
marked `@coverage` are met. It is the same run: all of its faults and statements are judged, and a violation is never tried again. One run of sixteen needed any.

**Hot keys.** Since `d21f5efa` chaos may move the aggregate below the join, which leaves no hot key. Detours through a join in place do the same.
Of twelve seeds, 3 to 9 split by key, depending on the join, and of the first six often only one. Forcing a shuffle changed little.
The test now has the 60 seeds of the other chaotic pivots, and stops at the first hit after six.

**A restore that cannot fit.** `test_time_travel.py` began one 0.24 s after a large write. The coordinator learns the disks' room once a round
of maintenance, a second or more, so it took the restore for one that might fit, and gave up a version. The test now waits for a round. The product's lag is declared.

**Four queries that fill the disks.** In one whole run those of one user ran so nearly in turn that the disks never filled. In 12 further runs of that
build they did. `test_scratch_space.py` now sends further rounds, up to ten, until they have. That is no certainty, but each round is judged.

## Measured and left alone

| Tests | Runs | Margin |
|---|---:|---|
| `test_pivots.py`, a change after rows reached the client | 160 | Needed 3.6 seeds on average and at most 17, of 60 |
| `test_pivots.py`, a resize at any moment | 40 | At most 4 of 60 |
| `test_giant_steps.py`, and hot keys in ranges | 60 | At most 2 of 29 or 39 |
| A worker is killed after the first row or file, and something must have been retried: `test_faults.py`, `lake/test_s3.py`, `test_midflight.py`, `test_stored_faults.py` | 5 of each case | None failed. The victim is fixed, so a change of placement could leave it nothing to lose. |
