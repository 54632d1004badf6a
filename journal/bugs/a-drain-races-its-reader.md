# A coordinator's drain raced its own reader

**How it showed.** The independent check of the promises found this on `c12c15e`. One SIGTERM of a coordinator failed a streaming query behind a gateway with 40001,
though no worker had failed. The query had a window with ties, so its rows could vary. No row was wrong. Fifty more drains did not reproduce it.

**Cause.** `Driver::stop` sets `owned.stopped`, frees the query's spool, and then tells the actor. A busy reader sees the first, and drops its `RunningQuery`, which reported a cancellation.
If that overtook the report of the takeover, the workers were told to close the query, and dropped its pages.

**Reproduced** by making the middle step long: the reader waits until over 100 MB are spooled, and then reads at full speed as the signal comes. That failed 6 of 8 drains,
and the test that was made of it failed 3 of 3.

**Fix.** That `Drop` reports the error in `owned.stopped`, if there is one, so the order of the two reports no longer matters. Telling the actor before freeing the spool
would only have narrowed the race. It would also have missed `Terms::begin`, which sets `stopped` without any report when a session resumes its query at the same coordinator.

**Test.** `test_a_drain_under_a_busy_reader_…` in `tests/gateway/test_moves.py`.
