# A list that was collected from small batches took minutes

Two tests failed now and then. `array_agg(id) OVER ()` of six million rows once ran into its timeout of 120 s, where it should
have failed with 53200. And beside a `string_agg` with a separator of 1 MB, another client once waited 24 s.

**A wrong guess.** We thought that a window's results were not checked against the limit on a row, so that a list of 48 MB was copied for each row
whenever memory happened to be free. A test written for that passed before its fix: the check exists.

**The cause.** The profile put 30 s in a partial aggregate of 30,000 rows. DataFusion's `array_agg` keeps each batch, and visits them all to tell its size,
which operators ask for after each batch. A wide constant leaves a batch one row. A refused allocation leaves it 32, and whether the window met one depended on
its neighbour. That path is inferred: the window's timeout itself was never reproduced.

**The fix** wraps both accumulators, and measures them only when their input since the last measurement could be an eighth of their size. On a busy machine,
200,000 batches of one row passed 120 s in a release before, and took under 40 s in an unoptimised build after. Limiting the batches in a partial aggregate's portion
would have been shorter, but would have left windows and final aggregates. With `DISTINCT`, or an order that DataFusion keeps itself, the size is still measured each time.

## A new worker reached its budget

In one of six runs of the second test under load, a worker that had just started peaked at 256 MiB of 256, and the test failed. In 40 fresh clusters that ran
only its second statement, the worst peak was 244, though a sudden allocation should stop at 236.

A new process has run some 30 MiB of code, and its budget counted only that. So a block of 195 MiB could be granted, and while it was filled other work could bring in more code.
The budget now keeps room for the usual 64 MiB from the start, as it did after a few queries. This cause is from reading the code.
