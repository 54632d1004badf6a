# ops4: workers of one name were one replica

**Found by** an independent test of the operator's tools.

**How it showed.** Three workers with one `--name` were all active. A change was confirmed on one disk, and lost with it.

**Cause.** The replicas go by name, and only a disk's id was checked when a worker joined.

**Fix.** `Claims` gives a name to one worker at a time. A namesake is refused, both logs say so, and it keeps calling. It takes the name once the other has
gone, or been silent for 3 s.

**Cost.** A cluster that ran with namesakes must give them names of their own.

**Tests.** `test_ops4_…` in `tests/bugs/test_histories.py`.
