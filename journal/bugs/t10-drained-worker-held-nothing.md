# t10: a test drained a worker that held nothing

**Showed.** On a loaded machine `test_a_drain_that_is_cut_short_costs_no_row` got the right answer, and failed since the query
had not needed the worker.

**Cause.** It always drained the second worker. Nothing made sure that this one had won a slice of the join's inputs.

**Fix.** It asks the query's timeline which worker has committed most of them, and drains that one. The query, the deadlines and
the assertions are as they were.
