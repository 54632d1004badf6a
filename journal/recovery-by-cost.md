# One rule of recovery, by cost

**[What was built](#what-was-built) is the part that progress needs.** The rest is a design, whose numbers no run has tested.
"Today" below is the code of `3936fd77`, before that part.

## The problem

A worker that is late costs far more than its lateness.

| Seen at `40717ff6` | Time | Ideal |
|---|---:|---:|
| 512 machines, no fault injected, `09_late_skew`: 32 healthy workers were called slow | 144 s | 20 s, as on 16 |
| Five workers, one pause of 1.5 s at 80% of a query | 75 s | 59 s |
| The same pause every 10 s | Unfinished at 180 s | 59 s |
| A hot key, no fault: a healthy worker was dropped in 10 of 16 runs | 79 s | 57 s |

## What the code does today

Four verdicts lead to `do_without` in `scheduler/src/execution/recovery.rs`. None of them knows how much work is at stake.

| Verdict | Given when | Ends |
|---|---|---|
| Silent | No heartbeat for 0.75 s, or longer in a large cluster (`timeouts.rs`) | When the worker speaks |
| Cut off | Two or more workers lack any link to many peers (`links.rs`) | When the links heal |
| Slow | Twelve readers, or a quarter of the workers, complain within a second (`slow_holders.rs`) | Never, for that query |
| Left | Its stream has ended | Never, rightly |

A fifth path, `Failure::Unreadable`, excludes the holder for the rest of the query and loses all its outputs, on one reader's word.

Five things then turn 1.5 s into a minute.

1. `do_without` abandons the worker's running attempts, though they would go on after the pause.
2. `stop_readers` abandons every attempt that reads from the worker. In a shuffle that is all of them.
3. `ensure_inputs` lets no slice of a stage start while one output of its input is lost. So the whole cluster
   turns to recomputing, and each recomputed slice needs its own inputs, which the worker also held: back to the scans.
4. `recompute` reopens *all* lost outputs at once, and sends `Order::Cancel` for each. The worker deletes them as soon as it wakes.
5. `restore_outputs` gives back only outputs whose slices were not reopened, which after 4 is none that matter.

So the damage is done in the step in which the verdict is given, and a longer timeout only moves the cliff.

## The rule

> Waiting for a holder has cost the query some slot time. Spend as much again, and no more, on a second source for the
> outputs that are being waited for. Stop nobody, and delete nothing.

This is the ski-rental rule. If the holder comes back, the waste is at most the time that it had already cost. If it never
does, the query has lost at most twice the cost of recomputing. Neither bound needs to know why the holder is late.

For each query and holder, keep one account:

- **Stalled**: the slot time for which attempts could do nothing but wait for this holder. Readers measure it and heartbeats
  carry it, in place of `slow_sources`. It leaks away with a half-life of about ten seconds, so a verdict expires by itself.
- **Spent**: the expected time of the second sources that were started for it. `Timing::busy` and the slice's weight give that.
  Count the lineage too: the inputs of that slice which are on the same holder.
- Start the next second source while `spent + its cost <= stalled`. Take the outputs that running attempts wait for first.
- A holder that is known to be gone has an unbounded account. That is today's recovery, and it must stay as quick.

Two corrections are needed.

- **A busy holder is not a slow one.** With a hot key, readers wait for the holder that has most of their bytes, and a second
  source would have the same bytes. Count a wait only by the part that the median holder's bytes a second do not explain.
  Today's `SlowSources` allows time by all rows of the outputs (`Request::most_rows`), and not by those selected.
- **Load must not feed on itself.** Under overload everybody waits. So second sources for holders that still answer take
  at most one slot in sixteen of the cluster, over all queries, and rank as speculative attempts do.

The bound on waste is loose. When every slot waits, a pause of 1.5 s buys 1.5 s of the whole cluster. That is harmless only
if the second sources run in the cores that the waiting readers leave idle. So **a waiting reader must give up its slot**, or
the stalled cluster has no room in which to help itself. `Worker::has_room` does not know of waiting readers today.

A short query needs no case of its own: its outputs cost milliseconds, so the first heartbeat that reports a wait pays for all of them.

## Which attempt a reader may use

Two attempts of a repeatable slice have the same rows, but in another order, and partial groups may be cut differently
(`Stage::repeatable`). Each bucket means the same in both, and nothing finer does. So a reader takes each bucket of an output
whole from one attempt.

| What we learned | Consequence |
|---|---|
| A reader sends one request to a holder for all its outputs there. The pages of the reply merge them, and say neither output nor bucket (`exchange/src/wire.rs`). | Today the only whole unit is the reply. |
| A reader hands each page on as it arrives. | Once one page has gone on, the reader cannot change source. The attempt must run again. |
| The worker can already run an attempt again by itself, for memory (`worker/src/attempt.rs`). | Use that path, without a report to the coordinator. |
| An attempt keeps the manifests that it arrived with. | A running reader needs a way to hear of a new source. |
| A cursor holds its outputs once it is open. | Deleting the loser of two sources cuts no reply short. It fails only later requests. |
| Partial groups are never read by `Selection::Shares` (`planner/src/legality.rs`). | Two readers may use different attempts. That already happens after a recomputation. |
| Two attempts may differ in their count of rows, and the holder checks the manifest's count. | Each source has its own count. |
| A relay's copies are already several lists of the same rows, and `manifest_for` gives each worker one. | One lost copy now holds up every reader. It should only change the list. |
| A replica of an unrepeatable output has the very same rows. | It is a second source at no cost. Such an output is never recomputed on suspicion. |
| A page of the result that the client has begun cannot be replaced. | Results keep today's rule. |

## Steps

Each works by itself, and should be measured by itself.

1. **Keep the old output until its replacement commits.** Move the `Order::Cancel` from `recompute` to the commit. Let
   `restore_outputs` take back a slice that is waiting or running again, if all its outputs are with the returning holder: set it
   to `Committed`, and dismiss the new attempts. A slice that was reopened only as lineage must be taken back too.
   This touches only the scheduler, and removes 4 and 5 above. Beware:
   - Only repeatable outputs. For the others `recompute` has released broadcasts and abandoned readers.
   - An excluded holder has failed a read, and its outputs stay lost.
   - `attempts_retried` and the profile's discards are counted at reopening, and the simulator requires them to agree.
     `place_one` also uses that counter to notice that a stage has begun to wait.
   - The reopened slice's stage may have had its relays resumed. They must be retired again.
2. **Reopen by the account.** For a silent holder the scheduler can count the stalled slot time itself: the slots that
   `ensure_inputs` keeps idle. Reopen outputs only as that pays for them. It still needs no new message.
3. **Stop nobody.** Leave the silent worker's attempts running, and race them: `race_stragglers` needs only to take silence for
   lateness. Leave readers running, and have them wait for as long as the coordinator has not called the holder gone. Today
   a read fails after `Pace::patience`, 2 s, which excludes the holder. Waiting readers give up their slots.
   Until step 5, stop a reader when a replacement for what it waits for has committed.
4. **Two sources in the ledger.** `OutputEntry` gets a list of committed attempts, and a slice a state in which it is committed
   and running. Invariant 4 of `ledger/invariants.rs` becomes: every source is a committed attempt of its slice. `lost` then means that an output
   has no source at all. A manifest names the preferred source, and changes reach workers as deltas, since today each commit
   drops `Published` and has whole manifests sent again, 5 MB each at 770,000 outputs.
   A second source needs a journal entry of its own, at the end of `Entry`, which postcard encodes by position.
   The planner must not be told of it: for a repeatable output `recommit` changes no estimate.
5. **Readers change source.** A request from which no page has gone on is simply sent to the new holders. Otherwise the
   attempt runs again. Teach the simulator's workers the same, with `splits_groups` on, before the real ones: a reader that
   mixes attempts within a bucket must give a wrong answer there.
6. **Finer units, if step 5 runs too many attempts again.** The holder ends a page at the end of an output, and says so. The reader holds back
   the pages of an unfinished output, within its window of 1 MiB. It keeps the whole ones and discards the rest.
   An output's part that is larger than the window is divided at buckets, or else streams and falls under step 5.
7. **Delete the verdicts.** Readers report stalled time. `Complaints`, `Rests`, the review's `do_without` and the slow half of
   `Exclusions` go. A failed read loses only the output that it names, unless the holder has left. Silence still keeps new tasks from a worker.
8. **Copy ahead of a fault.** `ledger/replicas.rs` already copies any exchange to a second worker. Ask it for a repeatable
   exchange when the lineage's cost, times the chance of losing a holder before the last read, is above the cost of the copy.
   Readers must not wait for these copies, as they do for unrepeatable outputs. A draining worker's outputs have a chance of one.

Steps 1 to 3 should be enough for the pauses. The false alarms on 512 machines need the first correction above, which can be
made in `exchange/src/slow_sources.rs` at any time, and then steps 4, 5 and 7.

## Recovery in time linear in the loss

This is independent of the rule, and should come first. A shuffle of 770,000 slices that did without one of eight holders
recomputed 13 slices a second. These are the places whose cost grows with what exists, and not with the event.

| Place | Costs | Paid | Cure |
|---|---|---|---|
| `ensure_inputs` copies and sorts all lost outputs, and `take_up_standbys` walks them | The lost outputs | At each placement that reaches the reader, so about once for each recomputed slice | See below |
| `recompute` calls `stop_readers` | The running attempts | For each lost output | Gather the positions, and call it once after the loop |
| `recompute` looks through the pages, and for an unrepeatable output through all readers' slices | Those | For each lost output | Once for each call of `ensure_inputs` |
| `Ledger::holder_of` searches for an attempt | The exchange's outputs | For each failed read | An index by holder, or the position in the failure |
| `lose_outputs`, `relies_on` | All outputs of the query | For each verdict; at each tick while a worker drains | The same index |
| `ensure_replicas` looks at every copier's slice | The replicas | For each placement of a reader | Count the unfinished ones |

The first is the quadratic one. `ensure_inputs` has work to do only for a lost output whose slice is still `Committed`. So divide
`ExchangeEntry::lost`: keep, for each writing stage, the set of those positions, and a count of the ones that are being
recomputed. `lose_outputs` adds to the set, `reopen` moves from the set to the count, and a commit lowers the count.
`ensure_inputs`, `take_up_standbys` and `restore_outputs` then walk only the set, which is empty after the first placement.
That changes no action, so the check below applies. Make the set's contents a sixth invariant of the ledger.

## How to show that a change alters no decision

In the simulator's `World::step`, fold the time and the `Debug` text of each action into a hash, and for `Action::End` the
outcome, the totals and the profile. Compare the hashes of the same seeds before and after. The reshaping of `Run` into
`QueryExecution` was checked so, on 1,000 seeds of all six kinds. The first comparison differed in a few seeds, though all
passed: a rename had also changed the hints of three errors, such as "Run the query again."

## Options that we would not build

| Option | Why not |
|---|---|
| A longer timeout | A short query would lose it in full to each real fault, and a long one still falls off the cliff at the next longer pause. |
| Two copies of every exchange | It doubles the bytes of every shuffle, and the network already bounds them on many machines. |
| Resume a reply at a row number, from another attempt | The attempts differ in order, so rows would be doubled and missed. |
| Make attempts identical byte for byte | It needs a fixed order of arrival from all holders, which is again the pace of the slowest. |

## What was built

For [n14](bugs/n14-stalls-destroyed-work.md): steps 1 and 3 in a simpler form, expiring verdicts, and the cure for the quadratic walk.
The code is `execution/suspicion.rs` and `ledger/reserves.rs` in the scheduler.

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
