# t8: a test needed one particular worker to be given a slice

**How it showed.** `test_the_strategy_changes_after_the_client_has_rows[kill]` failed once in six runs under load. Its answer was right, but there was no pivot.

**Cause.** The test was wrong. It replaced one worker by a small one, which was to refuse the broadcast. The query's timeline showed that the new worker
had lost a race while inputs were computed again, 105 ms to 20. So it was rightly passed over for the four slices that were left.

**Fix.** All four workers are replaced, so whichever gets a slice refuses it. The assertions are the same. 36 runs of 36 passed under load.

**Test.** `test_the_strategy_changes_after_the_client_has_rows`, replaced.

**Review.** A reviewer found that this lost the case of one small worker among large ones. It is back as `test_one_small_worker_among_large_ones_changes_the_strategy`, with
the first test's query, faults and assertions. Only if the timeline shows that the small worker neither refused a slice nor made one is the query
put again, and every answer is checked. A second review found it as strict as the first test.

**Cost.** None.
