# How long may the planner hold the scheduler's thread?

**The problem.** One thread plans and schedules all of a coordinator's queries. [False hot buckets](false-hot-buckets.md) once held it for 88 s. Mending those bounded nothing:
a thousand buckets can be truly hot, a stage on 7,680 slots leaves 40,000 outputs, and a review of many joins had 150 ms. The aim is 20 ms.

**Make each piece small.** Most of the time went into products of two long lists.

| Piece | Was | Is |
|---|---|---|
| The size of some outputs in some buckets | A walk of the outputs and their reports | Running sums, and a search |
| The most that a side can hold | A set of all outputs, for each part | Merged ranges |
| Parts within ranges of buckets | Each part against each range | A search |
| The slices of a hot bucket | Each output listed under its holder | The same while there is fuel, and then ranges of outputs |
| The ranges of a sort | A sort of 64 keys for each output | At most 131,072 keys, kept in order as they come |

A slice of a range of outputs calls on many holders. It does so for its build side anyway, so that at most doubles its calls.

**Then pause between the pieces.** A call has 50,000 steps of fuel. When they are gone the planner stops after the next pivot, the next join of a review or the next launch. The scheduler
journals a `Continue` and calls again in its next step, and any other events may come between. Steps are counted and not timed, so a replay pauses at the same points.
A quarter of the seeds of `pivot_chaos` have no fuel at all, so the simulator runs commits, faults and takeovers inside the pauses.

| Option | Verdict |
|---|---|
| Plan on other threads | [Built later](a-scheduling-thread-with-room.md). We had feared that the query's events would have to queue, and that the scheduler would no longer be one state machine that the simulator can run. |
| Cut a review off at 20 ms | Not built. A join of twenty tables would then keep a bad order. |
| Give each `Continue` a new grant of effort | Not built. One review could spend all that its query has. The calls of an event share its grant. |

**What stands in the way.** A piece cannot be interrupted. The largest are one search for a join order, and cutting three slices for each slot, which is about 300,000 steps at 7,680 slots.
`planner/src/tests/fuel.rs` holds the worst cases below 500,000.
