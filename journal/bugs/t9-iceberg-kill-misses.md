# t9: a test killed a worker that had nothing to lose

**Showed.** On a loaded machine `test_a_join_that_pivots_outlives_a_worker` got the right answer, and failed since no attempt
had been made again.

**Cause.** It killed the first worker at the store's sixth request, whoever had sent that. Nothing made sure that this worker had
a task by then.

**Fix.** From the sixth request on, it kills the first worker that sends one, while that waits for the answer. The query, the seed
and the assertions are as they were.
