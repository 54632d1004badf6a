# Two failures that had no need to happen

The outside checker left two findings. Neither lost a row, and both ended a statement that could have
gone on.

## `XX001` for a table that was whole

**The problem.** Three reads said that no copy of a file was left. Each had been told of two holders,
and both had been emptied in turn, with a repair in between. A running query hears of new copies
once a second, and a worker's "none of these has it" ended the query at once.

| Option | |
|---|---|
| Retry until the moves have been published again | The obvious one. It misses a copy that repair has made and the keeper has not listed, a query that was taken over, and a table that was dropped under its reader. Not built. |
| Read the catalog on a failure | It still misses the copy that is not listed. Not built. |
| **Ask all disks** | They are the truth, and the keeper asks them every second anyway. It costs one call for each disk, on a path that was about to fail. |

So a worker now only says which file it missed, and the verdict is the scheduler's
(`scheduler/src/missing.rs`). The catalog is read only to tell `XX001` from `58030`. The test moves both
copies of a dropped table under an open cursor, where no later word from the catalog can help.

**A wrong guess.** The first version forgot a missing file as soon as its slice ran again. A second
attempt of a straggler counts as running, so the error came after 36 s and not within 10.

**And a second.** Only workers that the coordinator could hear were asked. The checker then failed a read
1.3 s after its one holder's partition had healed: a stream that has lost packets for 10 s waits seconds
more before it tries again. Silent workers are now asked too.

## `40001` for an `INSERT` with `random()`, after one kill

**The problem.** It happened once, and the logs were gone. The simulator had not found it in two
million queries, for two reasons. Its judge allowed `40001` after any fault at all, and its only volatile
queries ended in an aggregate, so they never streamed while they were unrepeatable.

With the judge asking for two faults, and the checker's own query among the cases, one crash ended a
query at seed 15222 of 20,000. We cannot prove that the checker met the same race. Reading the code for
all the ways in which one loss could end so gave four, and each is closed:

| Way | Now |
|---|---|
| A relay's slices have their places before they run. So random rows that were lost before their copy was made counted as already read. | Only a slice that has written counts. |
| A lone unrepeatable reader needs no copy of its input. If both were on the lost worker, the reader that was itself being made again still counted. | It does not. |
| A complaint about a holder that had already been replaced blamed the worker that complained, and gave up its copies too. | A complaint names the attempt that wrote the output, and a late one blames nobody. |
| A write's rows are the list of its files, and once one had been released it could not start over. | It can, since nothing counts before its commit. So no loss of random rows ends a write before its eighth start. |

The last is the one that matters to a user. Its test kills every worker in the middle of such a write.
