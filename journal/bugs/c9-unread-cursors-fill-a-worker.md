# c9: unread cursors filled a worker, and other users got `53200`

**How it showed.** One user left cursors open, each with a long `NOT IN` list. Another user's aggregate, which had run before, then failed.

**Cause.** A worker kept each open query's decoded program until the query closed. That is many times the size of the encoded one, which alone
is bounded. An attempt that had the worker "to itself" did not get this memory, and was blamed.

**Fix.** Decoded programs are a cache, which an attempt that runs alone drops with the others. A query's next attempt decodes its program again.

**Test.** `test_c9_unread_cursors_leave_a_workers_memory_to_others`.

**Cost.** One more decoding for each open query, after an attempt has run alone.

**Second try.** Twelve unread cursors, each with a `VALUES` of 8,000 rows, did not fail another user's
aggregate.
