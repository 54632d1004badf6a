# a1: an ordered answer was streamed several times over

**Showed.** With samples and footers off, 1,000,000 ordered rows came as over four million, if all readers of
a shared subplan had been pruned.

**Cause.** The subplan stayed in the plan, so its scans seemed to wait. `begin_waiting_scans` halted the
ordered stage for them. What remains of a stage that is cut by keys cannot be cut by keys again, and the order
of release belongs to one stage.

**Fix.** `settle` drops a shared subplan that nothing can come to read. So when the ordered stage runs,
nothing else is left in the plan. `halt` fails the query if it ever meets such a stage.

**Test.** `test_a1_…` in `tests/bugs/test_pivots.py`.

**Cost.** None. Work on a subplan that nobody reads now stops.

**Second try.** A descending answer beside a pruned shared subplan: some twenty runs of each on 2 and 64
workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read at once. No wrong
answer and no error.
