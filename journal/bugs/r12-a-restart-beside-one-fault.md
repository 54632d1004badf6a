# r12: a worn worker's restart and one pause ended a query in 40001

**Showed.** Seed 9222905 of the simulator, with poison.

**Cause.** A worn worker was told to restart, and then committed unrepeatable rows, which were copied. It was let go a second later,
just after the holder of the copy had paused and before anybody had noticed. A restart is put off for such rows, but one that had been
ordered was not.

**Fix.** It is not let go while it is pinned for such rows.

**Test.** `r12_…` in `crates/simulator/src/tests.rs`.

**Cost.** Such a restart can take up to the 25 s of a drain.

**The rest.** A query that outlasted the drain was left with one copy, which was made again only after the worker had gone. Now that begins as soon as it drains:
its copy goes on standby, as a silent worker's does, and a third worker makes another. Tasks that began with the old copy go on reading it.
New readers wait for the copying, which is the cost. The test is `r12_…` in `crates/simulator/src/tests/stories/losses.rs`.

**A suspicion that was wrong.** If the other holder dies before the third copy exists, the copy on standby is taken up again. A second `r12_…` there shows that.

**Left: a cluster of two.** While one worker restarts, the other has the only copy, and until it has been copied back. To mend that, outputs would have to outlive their process, which is a feature.
`test_r12_…` in `tests/bugs/test_open_limits.py` shows it, with `-m long`, and is expected to fail.
