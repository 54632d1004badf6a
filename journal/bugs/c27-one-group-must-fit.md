# c27, L14: the values of one group must fit in a worker (open)

**How it showed.** The median of 30 million doubles, on a worker of 192 MiB, fails with 53200. The budget holds.

**Cause.** An aggregate spills group by group, and a median keeps all the values of its group.

**Tests.** `test_c27_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing.
