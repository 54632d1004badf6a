# c4: planning again stopped the whole coordinator

**Showed.** A star of 250 tables on 12 keys, with false row counts, kept another user's lookup waiting for 124
s.

**Cause.** Every review rebuilt join graphs and searched them on the scheduler's one thread. Only plan version
1 was bounded. A cancel waited for the same lock.

**Fix.** The planner counts its steps, which a replay repeats exactly. Each event has so many, out of a
balance that the query's work adds to and a crowd reduces. When they are spent, estimates are rough and the
plan is kept, but for a broadcast that does not fit. A cancel waits for the lock for one tick at most. A panic
that ends the scheduler's thread now crashes the coordinator, which says so.

**Test.** `test_c4_…` in `tests/bugs/test_stability.py`. The panic has no test, since we know of no way to
cause one.

**Cost.** A plan of about a hundred tables or more may keep an order that a review would have changed.

**Left.** Launching still walks the whole plan at each event, and is not counted. The limits on a statement's
size bound that.

**Second try.** Only ordinary use was tried: a chain of 110 joins gave the right count.

**Third try.** A union of 900 series, 120 scalar subqueries, 200 left joins, and 200 joins under `pivot_chaos` kept a
lookup waiting 0.5 s at most. Twenty stars of 200 tables at once kept it 2.9 s, on an overloaded machine.
