# n47: an attempt spent its last tries on pages that were free

**Found by** the suite on a busy machine. A window that fits a worker of 192 MiB failed with "a batch was refused 256 B". Its last two tries took 9 ms together.

**A wrong guess** was that the first try had yet to drop its memory. It drops all of it before the next begins.

**Cause.** Freed pages stay resident until they are purged, and the worker took what was resident after one purge to be in use. But jemalloc silently skips an arena that another thread is purging.
Its background thread does so a little at a time, and on a busy machine may lose its core in the middle. Until it was back, every request was refused.
The same could refuse any allocation.

**Fix.** Our own purges take turns. Before a refusal, the worker stops the background threads, which waits for their purges. It then purges again, and starts them.
A try that is to be alone begins only after the same. So no try is refused for what the last one has freed, and none needs to go uncounted.

**A first fix failed** in one of five runs of its test. It repeated the purge while jemalloc counted enough free pages. But freed blocks merge, a background thread takes a merged block whole, and
jemalloc counts it nowhere until it is gone.

**Why the query had no slack.** Each call over a spilled partition has up to five readers, and each held a whole batch, with a wide column that no call read. Nothing reserves those, so only the last try, with 32 rows in a batch, fitted.
A partition with such columns is now spilled a second time without them.

**Cost.** Threads of a nearly full worker wait for each other's purges, and a refusal restarts up to four threads. A spilled partition with a text or an array that no call reads writes its other columns twice.

**Tests.** `test_n47_a_slow_purge_fails_no_query_that_fits` holds up the background threads inside `madvise`. `test_n47_a_wide_column_that_no_call_reads_fills_no_worker`.
