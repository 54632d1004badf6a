# Recovering without waiting, and how we know that it works

## The problem

A worker that is paused looks like one that is dead, and a link can fail between two workers that both
look healthy. Waiting to find out costs the 30 s of the pause.

## What was chosen

Since the ledger commits one attempt a slice, a second attempt is harmless, so nothing waits for a
verdict. After 0.75 s of silence a worker's attempts are made again and its outputs count as lost. They
are recomputed only when a waiting slice needs them, and count as found again if the worker speaks first.

The control stream *is* the incarnation. When it breaks, the worker drops everything and joins as a
stranger. That took the place of acknowledging, resending and reconciling reports, and its price is
that a broken connection costs as much as a restart.

A failed read blames a pair of workers, not one. The query does without a small set of workers that
between them touch every broken link, so a worker that can reach nobody is dropped, and not each of the
workers that it failed to reach.

## What the simulator found

It runs the real planner and scheduler against workers that execute fragments on small tables.
`cargo run --release --example simulate FIRST COUNT` plays seeds.

| Found | Cause | Now |
|---|---|---|
| A wrong answer, in 1 of the first 5,000 seeds | See [the plan is the work that remains](remaining-work.md) | |
| Needless failures, in 6 of them | A committed slice is recomputed under its old fragment, and so asked again for a broadcast that was being refused | Each task builds that side for itself, where it can spill |
| A needless failure, in 1 of them | The only place for a second copy was a worker that could read from nobody | Copies are made among trusted workers only |
| A needless failure, in 1 of 505,000 | The blame for a broken link fell on the reader, and then the holder drained | The only worker left recomputes what it cannot read |
| **Missing rows**, in 1 of 4,000 seeds once the order of service had changed | An unrepeatable output was recomputed if no reader's slice stood committed. But the readers had been lost too, and an empty output of the stage after them stood, made from the old rows | The query starts over if any reader has *ever* committed (`2038958`) |
| A needless 40001, at the same time | A finished query was still making second copies, and lost their source | Only a real reader has an output recomputed |
| A needless 40001 after a takeover, in about 1 of 70,000 seeds | The new owner had no worker yet, and took an unrepeatable output that nobody had claimed for lost | It waits 40 s for a claim, as it does for a page |
| **Missing rows**, in 1 of 200,000 seeds, and then on a real cluster | With a key column that came twice, putting the keys in their layout's order changed it. A hot bucket whose sides had changed places then had only its probe side hashed anew | The order is kept, and both sides of a split join must fit it |

The outside checker found a needless 40001 too. A coordinator was cut off, so every worker fell silent and
it forgot the first copy of each unrepeatable output. Then the second copy's worker died. A copy on a
worker that is only silent is now set aside, and taken up again if it is needed.

Two narrower cases were found by reading. Taking a copy up forgot the one that it replaced, and a new
owner forgot the first copy if its worker took over 1.5 s to speak. `simulator/src/tests/stories/losses.rs`
tells these, and the cases of `2038958` and of the unclaimed output, step by step. Each story fails with its fix taken out.

In seed 249,986 with takeovers, a draining worker was given a task. A print confirmed the cause: its
`Draining` reached a waking coordinator before its `Hello`, since the simulator lets a fresh report join
the first of a backlog. A real stream cannot do that. But the disorder makes the simulator harsher, so we
left it as it is, and the scheduler now remembers a wish to leave from a worker that it has not met.

## Can the checks fail?

Each of these was broken on purpose, one at a time, and not committed.

| Broken | Caught by | Not caught by |
|---|---|---|
| The ledger: a pivot leaves running slices free to commit | The simulator, in 207 of 600 seeds, and the story of the worker that wakes | |
| The fencing: a restarted worker does not displace its old incarnation | The story of the earlier incarnation | The simulator, in 600 seeds. The old incarnation falls silent, and its outputs are recomputed anyway, so fencing saves time but is not what keeps answers right. |
| The checksum: always the same number | The outside checker, with 66 wrong answers under 60 flipped bits (`--queries 150 --faults 60 --kinds corrupt`) | |

## Wrong guesses

- We thought a query's history could be written at its end. The outside checker killed the coordinator
  under a client that had 69,200 rows, and the history said 0. The count is now written before each release.
- We took the oracle to be right. Two of the fuzzer's first mismatches were DuckDB's: with its optimizer
  off it gives our answer, and so does arithmetic by hand. The fuzzer now asks it both ways, and lists
  such queries apart.
- We failed a query whenever both copies of an unrepeatable output were gone, even before its first row.
  Redoing only the dependents is not enough: the planner may have pruned a join because one of them was
  empty. Such a query now starts over from its first plan, with the counts that it has learned.
