# Changing a join that is already running

## The problem

The engine sampled, decided, and was then nearly committed. On unseen workloads real counts caused 64
changes of plan, and each came before its join had committed a slice. Where the sample missed, nothing
helped: 40 million events, of which one band of 1.25% matches 300 tariffs each, took up to 15 times the
time of the good order. Reading the planner gave five causes.

| Cause | Now |
|---|---|
| A join's fan-out was the average so far. When one slice explodes and 19 have ended empty, the average is small and all that remains is huge. | Each running slice is projected by itself, from how far it has read (`forecast.rs`). Scans report that. |
| An exchange between two joins could be given up only while nothing in it had been halted. One change of strategy inside it fixed the order for good. | It keeps its plan as it began, and can always be given up, or split at. |
| A condition that can raise an error had to stay above whatever was below it *in the present plan*. Each reorder ratcheted it higher. | It waits only for what the query as written puts below it (`facts/guards.rs`). |
| A join whose skew was split could never move again, and exploding joins are the skewed ones. | Its parts are put together again. |
| A join had four moves, and the first guesses spent them. | Changes are earned with work. |

## How a pivot is written

A pivot used to be a side effect of launching. Three shapes were weighed on paper: an enum of changes
that `apply` interprets, a closure that mutates the plan, and a **replacement plan**. With the last, `apply`
needs to know nothing of kinds: it halts the stages that the replacement no longer names. A rule can then be
tested by looking at what it returns. It costs a clone of the subtree for each proposal, which is small
beside the search for an order.

## A half-written exchange

Giving it up is simplest, but if the trouble lies in the last slices it reads the large table twice, and
where the scan is most of the good plan that alone is a regret near 2. So there is a third way beside finishing and
giving up: a join graph is linear in each input, so the committed rows are joined to the other inputs as they
are, and only the rest is reordered. That reads the *other* inputs twice. All three are costed each time.

## The bound

| Option | Why not |
|---|---|
| A larger fixed allowance | It can still be used up early. |
| The work must double between changes | The wait for the next change can then be as long as all before it: a regret of 2. |
| The same with a factor of √2, after four free changes | **Chosen.** 17 changes after a second of one core, 41 after an hour. |

The simulator's check that no join swaps twice had to go: a side that is large may meet one that is larger.
It now counts work from outside, holds each join to the formula and to the old total of 27, and allows another swap only on
another count.

## With neither footers nor samples

A table that is wrongly believed huge is the probe side, waits, and is counted last. Worst processor time of
any query over its time with true statistics, under five lies, at scale 5 and 8. These are single runs on a
busy machine; [the benchmarks](earlier-benchmarks.md#regret) have times.

| Design | TPC-H | Freight |
|---|---|---|
| Learn only from the stages that the plan happens to run (`5b21574`, four lies) | 6.7 | 11.2 |
| And once a stage is long, run and keep the first slice of every waiting scan | 5.2 | 1.7 |
| And send runtime filters into exchanges that are being written | 4.1 | 1.7 |

Running those first slices at the very start would be a sample by another name, so they wait until a stage is
long or the catalog has been caught out.

## Wrong guesses

- We took the allowance to be what prevents thrash. It only bounds it. A split outer join's fan-out was never
  stored, so each side in turn exploded, was swapped away and was forgotten: 14 swaps in a row, all within the
  bound, at 26 times the good plan's processor time. A bound is no substitute for remembering.
- The same again, for strategies. A filter outside a scan was counted only by the exchange above it. Going to a
  broadcast dissolved that exchange and the count with it, so the join went back, a dozen times. Filters now
  remember what they kept, and no strategy changes twice in one review.
- One surprise made the next harder to see. The first of eight dense slices raised an estimate to 14 million rows, too
  few for a change, and the other seven then had to quadruple *that*. The change came late, or never. A stage that has
  overflowed now reports every count, and is weighed again at each growth by half.
- We took a join graph to be what lies between joins. A filter above the top join, and any computed column in
  a view or a derived table, were walls that left the explosion where it was, at 3 to 12 times the cost. Filters are now
  taken in, and computed columns are lifted or sunk (`translate/projections.rs`).
- A fan-out seen in a hot bucket was applied to the join's other buckets, which were then expected to make
  250 billion rows.
- A giving-up could meet a slice that was being computed again for its marks, and the ledger panicked. The
  simulator found that in one seed of 12,000.

## What is left

A condition or a key that can raise an error waited for all tables that are written before it. With an explosion among
those it cost 4 to 10 times the best order. Now [its error is deferred](deferred-errors.md), though not yet in every join.
