# p41: a transaction failed if an earlier statement's file lost every copy (mended for rows that cannot vary)

**How it showed.** In a second try at p2 and p5. `BEGIN; INSERT …`, the only holder is emptied, and `COMMIT` gives 40001. With two
copies both holders must go before either is repaired. A later statement that reads those rows fails with 58030.

**Found by** the second try at p2 and p5.

**Cause.** Only the statement at hand could start over. To plan an earlier one again would give other rows, if what it read has changed.

**Fix.** A transaction keeps the planned query of each write whose rows cannot vary, and with it the pins on the files that it read.
Before each statement, and at the commit, a write that has lost a file is run again from that plan, and its new files take the place of the old.
The history shows that as a query of its own. If an external file has changed since, the run fails, and so does the commit, as before.

**Tests.** `test_p41_…` in `tests/bugs/test_promises.py`. `test_p41_a_transaction_that_has_lost_a_file_changes_nothing` asked for the very
error that is gone. It now inserts a random number, and `test_p41_a_transaction_outlives_every_copy_of_what_it_has_written` has its old steps.

**Cost.** A transaction holds up to 32 plans, of 4 MiB in all, and the files that they read stay on the disks until it ends. While no holder of
an earlier write's file serves, the next statement waits for one, whether or not it reads that file.

**What is left, and why.** Rows from `random()` or a `LIMIT` are p18 for writes: the client may have read them, and has chosen its next statements
by that. To keep them elsewhere is one more copy, which one more fault takes. One test shows this, and is expected to fail. Nor is a write made again
that is beyond those bounds, that the transaction has merged with others, or whose own sources are lost. A statement that is reading the file
as it goes still fails. In all these cases nothing changes, and the same faults would take these rows after the commit, too.

**Second try.** Windows with ties, DISTINCT ON, string_agg and changed files were rightly not made again; times, settings and system tables came out
the same; a cancel, a timeout and a rival key left nothing behind. No wrong row in some twenty random transactions with emptied workers. A write that
reads its transaction's own rows is not made again once those are lost, and that is every INSERT but the first into a table with a key.
