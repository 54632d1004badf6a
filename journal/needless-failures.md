# Failures that had no need to happen

The outside checker left three findings. None lost a row, and each ended a statement that could have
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

## `58030` just after a cut had healed

**The problem.** We had cut the time to give up on a file from about 15 s to under 10, so that a query says
soon when its data cannot be reached. The checker, with seed 1, then failed one statement of 7,559. One
holder had been rolled back, and the other was cut off for 10.3 s. The read failed after 8.8 s, which was 0.6 s
after the cut had healed. We had written that limit into the docs as a price. It broke the promise that a fault costs only time.

| Option | |
|---|---|
| Go back to 15 s for all | Data that is really out of reach is no longer named within 10 s. Not built. |
| Only look once more before the error | It might have saved this read, and not one under the checker's cuts of 12.5 s. Not enough alone. |
| **Count the silent holders** | One is one fault, and gets 20 s. Two at once are more than two copies promise to survive, and none leaves nobody to wait for. Both keep the 10 s. |

The price is that a query whose last holder is dead for good learns so after about 20 s, and not 10.

**The last lookup** begins half a second before the error, beside any that is under way, and on new
connections. One that began during the cut waits for TCP to send again, which takes a second or more.

**A wrong guess.** We took the rolled-back worker to answer that it lacked the file. The log shows that it
answered "it has another disk now", so its listed disk counted as one that does not answer. Counting those
would have given two, and the same failure. A disk whose worker answers with another is therefore not waited for.

`tests/test_links.py` empties one holder and cuts the other off for 13 s.
