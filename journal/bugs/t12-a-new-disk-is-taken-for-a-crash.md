# t12: the checker took a worker that becomes a new disk for one that had crashed

**How it showed.** In `tests.checker.everything --seed 6001` on `04ec524`, reads, operators and surprises each broke `nodes_recover`:
"workers restarted themselves unprovoked". No other check failed.

**Cause.** `kill_and_roll_back` gives a worker the disk of an earlier crash, whoever's that was. If its owner is there, the worker gives up
the disk's id after 4 s and restarts, as [s30](s30-a-clone-that-joins-first.md) has it. Each run had one such restart, and the count of
[t5](t5-checker-blind-to-crashes.md) knew no reason for any. A short run with two such faults could have failed too.

**Fix.** The test was wrong. A restart is excused if the worker's log gives that reason, and only as often as a fault handed out such a disk.
So that it hides no crash, the trace in a worker's environment now counts for each process, and not once for the run.

**Test.** `test_t12_…` in `tests/bugs/test_suite.py`. That of t5 is unchanged.

**Cost.** None.

**Review.** Another reader found it as strict, with one gap: a worker that logs that reason and is killed before it is ready again earns an
excuse with no restart counted, which could hide one crash in that run.
