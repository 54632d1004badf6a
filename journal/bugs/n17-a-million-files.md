# n17: among a million files the coordinator stalls, and its memory has no bound (partly open)

**Found by** a study of scale. A lookup stalled everybody for 2 s, and filling five empty replicas passed 26 GB.

**Cause.** Each query has its own list of its files and row groups, and cuts all its slices on the scheduler's thread. Sixty open cursors over 200,000 row groups took 1.9 GiB.
Each empty replica was sent a snapshot of its own, all made at once.

**Fixed.** The lists of open queries are bounded, by half of the machine's memory and a quarter for one user. One more fails with 53000.
Empty replicas share a snapshot, and only one is made at a time. A replica still gets only one that was begun after it asked.

**Cost.** A replica may wait for one snapshot to end before its own begins.

**Open.** The stall, the list for each query, and the size of one snapshot. They need [one versioned table](../versioned-tables.md), which was not built. Nothing was measured again at a million files.

**Tests.** `n17_…` in the coordinator. `test_n17_…` in `tests/bugs/test_overload.py` is expected to fail.
