# One rule of recovery, by cost

## The problem

A worker that was late cost far more than its lateness. [False alarms on one machine](false-alarms.md) has the baseline.

| Seen at `40717ff6` | Time | Ideal |
|---|---:|---:|
| 512 machines, no fault injected, `09_late_skew`: 32 healthy workers were called slow | 144 s | 20 s, as on 16 |
| Five workers, one pause of 1.5 s at 80% of a query | 75 s | 59 s |
| The same pause every 10 s | Unfinished at 180 s | 59 s |
| A hot key, no fault: a healthy worker was dropped in 10 of 16 runs | 79 s | 57 s |

Three verdicts (silent, slow, cut off) each abandoned the worker's attempts, stopped every reader, reopened all of its outputs and had them deleted.
The damage was done in the step of the verdict, so a longer timeout would only have moved the cliff.

## The rule

> Spend on doing without a worker about as much as waiting for it has cost. Stop nobody, and delete nothing.

It is the ski-rental rule, applied to each thing that can be given up. The code is in `scheduler/src/execution/late_holders.rs`.

| What is given up | When |
|---|---|
| A silent worker's attempt | Its silence is as long as the attempt had run |
| Waiting for a silent holder: new readers are held, and second sources begin | A quarter of the attempts wait for nothing else, or the silence is longer than all its work for the query |
| Waiting for a slow holder: one second source | Readers have lost as much slot time as it will take |
| A reader in the middle of a moved output | It has waited as long as it had worked |
| A reader of a silent holder, for its memory | It has waited three times as long |

Readers follow `Move`s, which name an output by its old attempt. So a manifest is never sent again for one, and excerpts and relays' copies need no case of their own.
A page ends with an output where it can, and says so. Only there does a reader change holder.

### Where the first design was wrong or too much

| It proposed | What was built |
|---|---|
| An account for silent holders too | None. Second sources that are called off when the holder speaks cannot cost more than its silence. |
| Several sources for each output in the ledger, and a new journal entry | One source. A second one commits as a recomputation does, and the old output is merely not deleted. |
| Readers hold back the pages of an unfinished output | They hold nothing back, which would cost memory on every calm read. They read on to the output's end, or run again. |
| Judge a holder by its bytes a second against the median holder's | All readers queue at whichever holder is slowest, however slightly, so each of its replies looks up to 16 times slower on 512. A reply is now compared with the *whole read* (`protocol/src/stall.rs`). |

## What went wrong on the way

- **Second sources were starved, or read from the holder that they were to replace.** Readers took each free place, and a stored file's copies were ordered after the attempt had begun,
  so the slow holder was still asked first. With a slow holder among five simulated workers: 3.0 times the calm run at first, 2.4 with a place beside the slots,
  and 1.35 with the order mended and a slice priced by its busy time. Raising the bar for "busy with a hot key" from 1.5 to 2.5 times the mean was a wrong guess at this, and gained nothing here.
- **Forgiving after 3 s** called off 47 running second sources in one run. Readers cease to stall just because second sources have their cores. It is 30 s now.
- **The timed simulator delivered a reply in one piece,** so every long reply seemed to lag, and up to three workers were blamed on 240. With pages, none is. That changed the model and not the engine, so the test bed is the judge.
- **The test bed still blamed four workers** in three of five calm runs. We take them for the holders of the hot bucket, which sift all of it for each share. Readers of shares are no longer counted.
- **A full link looks silent.** A read from the slow holder timed out, which lost all of its outputs on one reader's word: 2.0 times the calm run on 64. Such a read now waits while that is cheaper.
- **A stalled broadcast was put down to every attempt on its worker,** including the second source that would have ended the stall. A story found it.
- **A draining worker was let go while a copy that nobody needed still read from it.** Five of 1,000 seeds found it.
- **A query that fitted the disks alone could fail after the others had made room,** since its outputs had piled up on one worker meanwhile. It now drops them, forgets which workers it avoided,
  and places them afresh. And one that never fits was kept waiting by the room that others kept freeing. After 2 s it must now take another remedy (`a33710ce`).
- **A late copy was raced on the worker that had the original.** Both copies of an unrepeatable output then lay on one worker, and its crash ended the query with 40001.
  Four of the simulator's tests found it. Such a race now never goes to that worker (`37669b9a`).

## Measured

The machine was shared, at a load of 50 to 150, so judge real runs by their counts.

### The timed simulator, with no fault

`timed alarms WORKERS 30000000 SEEDS`: the even join, and the skewed one.

| Workers | Seconds before | After | % repeated before | After |
|---:|---|---|---|---|
| 64 | 15, 15 | 15, 15 | 0.6, 1.0 | 0.6, 1.0 |
| 240 | 28, 33 | 20, 19 | 21, 22 | 2.0, 0.9 |
| 512, two seeds | 139, 129 | 24 to 29, 24 to 25 | 55, 53 | 2.7 to 3.2, 1.0 to 1.9 |

The rows of 64 and 512 are from before replies came in pages. What the even join still repeats is races of stragglers, so it **misses the aim of 2%** on 512.

### The timed simulator, with faults

`timed faults 5 120000000 3` and `timed faults 64 30000000 3`: time over the calm run's, the median seed and the worst.

| Scene | Five workers | Aim | 64 workers | Aim |
|---|---|---|---|---|
| A pause of 1.5 s every 10 s | 1.05, 1.05 | 1.15 | 1.00, 1.00 | 1.15 |
| Frozen for good at 60% | 1.34, 1.43 | 1.44 | 1.07, 1.14 | 1.17 |
| Lost at 50% | 1.32, 1.36 | 1.44 | 1.09, 1.10 | 1.17 |
| Lost at 90% | 1.27, 1.38 | 1.44 | **1.18, 1.44** | 1.17 |
| An eighth lost | | | 1.24, **1.38** | 1.31 |
| A holder that serves for 3% of its time | 1.35, 1.43 | | 1.12, **1.24** | 1.15 |

Most are from before the copies below. With those, restarts that overlapped took 1.55 on five workers. The scene now waits for each drain, and was not timed again.

### Real processes

`benchmarks.recovery`, with the flags of the baseline. Every answer was exact.

| Scene | Seconds | Over calm | % repeated | Baseline |
|---|---|---|---|---|
| Five, calm | 70, 71 | | 0, 0 | 0 to 3.3% |
| Five, pauses | 74, 76 | 1.05, 1.08 | 0.5, 0 | Unfinished at 180 s |
| Five, slow holder | 131, 111 | **1.85, 1.57** | 21, 11 | 1.26 to 1.42 |
| 64, calm | 14 to 17 | | **1.2 to 2.9** | 16 to 19 s, 3.6 to 6.1% |
| 64, pauses | 17, 15 | 1.06, 0.91 | 1.5, 2.7 | 3.3 to 6.7% |
| 64, slow holder | 15, 32 | 0.94, **2.01** | 1.7, 11 | 1.06 to 2.43 |
| 64, 15% of links cut | 18, 19 | 1.09, 1.15 | 2.5, 1.4 | 4.9 to 5.2% |

These runs led to the two corrections for hot buckets and full links above, and **were not repeated after them**. So a slow holder among five workers may still cost more
than it did: the rule first loses as much as a second source costs, where the old verdict struck at once. Losses, restarts, 240 workers and a query of fifteen minutes were not run.

## Recovery in time linear in the loss

`ensure_inputs` sorted all lost outputs at each placement, and each reopened slice walked all running attempts. An exchange now lists the lost outputs that are
*unattended*, which is empty after the first placement, and readers are stopped once for all. `ensure_replicas` looks only at unfinished copies.
A verdict, a failed read and each tick of a drain still walk the query's outputs once.

The shuffle of 770,000 slices, which had recomputed 13 slices a second, was not run again.

## Copies ahead, and draining

The copier of unrepeatable outputs now copies any output on request, and readers turn to the copy by a `Move`. A draining worker hands over what the plan still names.
A sealed exchange is copied if the losses expected in a time as long as the query's age, times the cost of one, exceed 10 ns a byte. That price is an estimate, and was not measured.

The cost of a loss was at first found for each exchange by itself, with a search of all stages at each step. In a recursion of 3,000 rounds that held the
scheduling thread for minutes, which `test_m1_a_write_outlives_a_zone_of_any_size` showed. One pass now prices all exchanges.
Letting copies go first had a like fault: each step of a placement searched all wanting stages. That was 85% of the coordinator's time while a recursion
of 4,000 rounds was recomputed, and a test of 46 s passed its limit of 120. The next stage is now looked up.

**A copy decodes, hashes and writes again,** so for the output of a plain scan it costs as much as recomputing. It gains only where more work lies behind an output.
Moving the stored bytes as they are would be several times cheaper, and is the next step.

## Scratch space

The worker's rule is as it was: at 90%, the largest query of the user who has most is refused. But the coordinator now treats that as a request (`scheduler/src/scheduler/scratch.rs`).
We did not pause queries ahead of a refusal, since their need is unknown until they have it. The price is the suspended query's work so far.
Consumed exchanges are deleted only under pressure, because without them a lost worker costs whole stages and not its share of them.
One of 2,000 seeds failed a query at its first refusal, we think on a heartbeat older than the other queries' files, so a first refusal is always tried again.

## Options that we would not build

| Option | Why not |
|---|---|
| A longer timeout | A short query would lose it in full to each real fault, and a long one still falls off the cliff at the next longer pause. |
| Two copies of every exchange | It doubles the bytes of every shuffle, and the network already bounds them on many machines. |
| Resume a reply at a row number, from another attempt | The attempts differ in order, so rows would be doubled and missed. |
| Make attempts identical byte for byte | It needs a fixed order of arrival from all holders, which is again the pace of the slowest. |

## What was built

This section tells of a simpler rule, which `18898b89` had for [n14](bugs/n14-stalls-destroyed-work.md), in the scheduler's `execution/suspicion.rs` and `ledger/reserves.rs`.
The rule above has replaced those files, and has taken over their doubling grace. The steps that it numbers are those of the design at `3936fd77`.

| Choice | Instead of | Why |
|---|---|---|
| A silent worker's attempts leave the ledger uncancelled, and are reinstated when it speaks | Racing them as stragglers | A race needs an idle slot and whole inputs, so it may never start. A waiting slice always does. A silent worker cannot report before it is heard, so nothing is missed. |
| The ledger names one copy of an output. The other is in reserve, or kept for the attempts that began with it | Two sources in a manifest (steps 4 to 6) | An attempt keeps its manifests, so it cannot mix two copies. No entry of the journal is new: reopening was never journaled, so taking back need not be. |
| A reader waits for as long as it had worked | Stopping it once the replacement has committed (step 3) | In rec12 the inputs take milliseconds and the reader 12 s, so that would still never end. |
| The coordinator tells readers to keep waiting, twice a second | A longer timeout of reads | A holder that sends heartbeats and that nobody can call must still be reported within seconds. |
| A grace that doubles with each false alarm of the query | The account of stalled slot time (step 2) | Ski rental alone does not end: with stalls of 3 s in every 5, no reader is ever older than the stall. And if stalls overlap, an exchange is never whole, so no reader starts. |

What went wrong on the way:

- Stranded readers held every place, so the recomputation that they waited for could not start. It now gets one place more. A story found that, and no seed did, since the readers' wait is bounded.
- The order to wait was at first a lease on the clock. By reading, a reader that was itself paused would wake to an expired lease, and fail at once. It now counts intervals, as its timeout does.
- The simulator at first let each worker stall for half of the time. Two workers are then never awake together, no read between them can succeed, and 22 of 600 seeds failed. The bound is now a third.
- Seed 72005014 ended in 40001 under stalls alone. Each stall had a volatile filter's unread rows drawn again, until the `LIMIT` above it had too few. From its second suspicion on,
  a query whose client has rows now waits for the silent holder of such an output, for the 60 s that it has to come back.
- Seed 72224789 failed in the same way past that rule. We first guessed that the query had started over eight times, and were wrong. Now any query that has had a false alarm waits so.

### What was shown

`benchmarks.recovery`, with the quick build on a machine whose load was 30 to 60. A worker pauses for 1.5 s in every 10. Every answer was exact.

| Flags | Calm, seconds | Under pauses, seconds | % repeated | Before |
|---|---|---|---|---|
| `--workers 5 --memory 512MiB --rows 4000000` | 50 | 56, 61, 67 | 3.9, 1.4, 0.1 | Unfinished at 180 s, with 67% repeated |
| None: 64 workers and a hot key | 25, 25 | 24, 22, 24 | 3.9, 1.2, 1.6 | 3.3 to 6.7% |

On 64 the query is short of a minute, and only one pause was long enough to count as silence. 240 workers had [one run](bugs/n41-a-hot-key-on-starved-workers.md).
Not run: the shuffle of 770,000 slices, and `regret.py`, which needs a quiet machine. [a24](bugs/a24-short-queries-and-a-pause.md) stays open, since a short query still waits 0.75 s for a paused worker.

The simulator played 45,000 new seeds from 72200000, each in all seven ways, of which only 72224789 failed. After its fix it played 28,000 from 72300000,
of which [one failed](bugs/run9-rows-lost-beside-a-crashing-query.md), as it did before all of this. The aim was 100,000.

### Later runs

These came after [run11](bugs/run11-a-worker-that-only-wakes-for-moments.md) and [run12](bugs/run12-a-minutes-wait-after-a-false-alarm.md) were fixed, with the quick build, under a load of 30 to 60. Every answer was exact.

| Flags, beside `--faults pauses` | Calm, seconds | Under pauses, seconds | % repeated |
|---|---|---|---|
| `--workers 5 --memory 512MiB --rows 5000000` | 70 | 77, 91, 84 | 3.1, 7.2, 4.7 |
| 64 workers, `--cores 0.05 --rows 600000` | 59 | 64, 64, 58 | 2.0, 1.9, 1.2 |

Two of the runs on five missed the benchmark's aim of 1.15 times the calm run.

**800,000 slices,** once, with a release build from before those two fixes, under a load of 30 to 190. Eight workers scanned hard links of one file whose row groups are 200 MiB unpacked, and shuffled the groups.
One was killed after 690,000 slices and 995 s. The query recomputed 86,753 outputs, ran its other 110,000 slices, and ended exactly 127 s later. The coordinator's peak was 908 MiB.

**The simulator** played 30,000 more seeds from 73000000, each in all eight ways. Only 73008105 failed, by a mistake of the simulator's: it sent a stale request's page to a client that had been refused.

**240 workers,** with a hot key and no fault, on `f1659985`, beside a run of the suite. All three runs were exact. They took 68, 69 and 25 s, and repeated 10.6, 13.0 and 6.5% of their work.
In the first two, healthy workers were called slow or cut off, which is what is left of n41.

    scripts/python -m benchmarks.recovery --workers 240 --cores 0.033 --doubling-peers 420 --memory 768MiB --rows 60000 --mbit-per-second 100 --timeout 420 --calm-runs 3 --faults
