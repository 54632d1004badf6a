# run12: after any false alarm, a query waited a minute for rows that it could have made again

**Found by** an independent test of the core, in the second try at [n14](n14-stalls-destroyed-work.md), whose fix brought it.

**Showed.** One worker paused for 1.1 s, and later another for good, while it held random rows that nothing had read. The query took 69 s, and 8.6 s without the first pause.

**Cause.** So that recurring stalls would not have such rows drawn again and again, a query that had seen a false alarm waited for their silent holder until it was called dead.

**Fix.** It waits twice as long as the longest absence that it has seen end. The full wait is kept only where a new draw could fail the query: its client has rows, it has had trouble before, and a `LIMIT` counts on those rows.

**Cost.** A stall of over twice any earlier one has the rows drawn again.

**Test.** `run12_…` in the stories. The two seeds that led to the wait still pass.

**Second try,** by an independent test. The fix held, but was tried only lightly.
