# How does a running query stop making pairs that it only adds up?

**The problem.** Shipments joined to invoices on their customer, summed by service, has about 7 × 10¹² pairs at scale 10. At 120 million pairs a core-second that is 2.6 hours on six cores.
Grouped first by hand it takes 0.2 s. The engine counted the explosion after half a second, and no rule could move an aggregate.

**Why not always.** Five joins with few rows a key cost 1.2 to 1.8 times as much when they were grouped first by hand. So only counts choose it, as the pivot `aggregate_early`.

## What is moved

| Option | Verdict |
|---|---|
| Rewrite the SQL, as a person would: `sum(a.n * b.amount)` | Not built. Floats would round twice, and the states that the aggregate has already committed would not merge with the new ones. |
| Group by every column that is read, and keep only a count | Too weak. Invoices have nearly as many amounts as rows. |
| Only a partial aggregate below the join, with no shuffle | Not built. Its rows differ from one attempt to the next, so a broadcast of them would have no measured size, and a key could still have a row for each task. |
| **A whole aggregate that yields states and a weight** | Chosen. To the planner it is an ordinary input, which can be filtered, broadcast, reordered and grouped again. |

Above the join each state is multiplied by the weights of the other sides. Sums are exact already, so their multiples are too, and the answer keeps its bits.
The lower aggregate finishes no call, so a group that the join drops cannot overflow. A call that can fail stays above, and its columns become keys.

One hazard was found by reading, before any test. An exact sum of floats can be written in several ways, depending on the order of its terms. A hot output is divided
by the hash of whole rows, so a state that was computed again could have gone to another slice. States that leave a final aggregate are therefore normalized.

An exchange between the join and the aggregate has committed rows without weights. Giving them a weight of 1 would need a second kind of state column. Instead the exchange is grouped
as a whole, and the same rewrite is applied again below it, to the one branch that has the join.

## When

| Count | Side that is grouped |
|---|---|
| A build side seals with eight rows a key, by its sketch | The build side, before any pair is made |
| A running join has made a million rows, and four for each that it was given | Whichever leaves less work |

The second alone was not enough. Counts of running tasks come with heartbeats, which is as long as the whole of the hand-written query. The first alone misses a single hot key among unique ones.
Either way the new plan must cost less than half of the pairs that are left. Where estimates promise no gain but the pairs outnumber the rows a hundredfold, it is tried anyway, since the estimates may be false and the try costs little.

## What stands in the way

- Variances and sums of intervals could be multiplied too. Nobody has written that.
- A side with no column left to group by, as in a cross join, is not grouped.
- Once a stage finishes [its own keys](own-keys.md), its aggregate no longer moves. The count at the build side's sealing comes before that.

## Measured

At scale 10 on three workers of two slots, the join above takes 1.2 to 1.4 processor seconds, and its hand-written form 1.4 to 1.7, in three turns of a release build on an overloaded machine. The answers are equal.
With true statistics the pivot came in no query of freight at scale 10, nor of TPC-H, TPC-DS, music, `groups`, `keys`, `nulls` and `warehouse` at scale 0.4. Larger scales of those were not tried.

With `0b5f85c3` on two workers of two slots, it came in none of 211 queries: TPC-H, TPC-DS, music, `keys`, `nulls` and `warehouse` at scale 1, `wide` at 0.4, and freight at 4. So the pivot slows none of those.
What its samples and its search cost them was not timed, since no setting turns it off alone. With millions of rows for each slot it comes in freight `06`, which [gains by it](walls-in-plans.md#measured).
