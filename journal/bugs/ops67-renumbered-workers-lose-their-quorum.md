# ops67: workers that are renumbered by one lose their quorum (open)

**Found by** an independent test of the operator's tools, in random histories.

**How it shows.** `worker-0` and `worker-1` start on their own folders as `worker-1` and `worker-2`. Every change fails with 53000 until `ACCEPT CATALOG`. Nothing is lost.

**Cause.** One disk cannot stand in for its old name since its new one is in the set, nor the other since its old one is taken. So nobody answers for `worker-0`.

**Tried.** The disk at the start of such a chain was listed under the name that is left over at its end, and stood in for that. Two workers passed 7 of 7 runs, and three with two coordinators on PostgreSQL 6 of 7.
The first coordinator had listed the disks anew before it had told them, so the second found no proof and answered 55000. And a `RETIRE` of the left-over name would have retired a disk that never had it.
It was taken out. A fix must keep the old names until the disks have been told, and record a stand-in apart from a disk's name.

**Test.** `test_ops67_…` in `tests/bugs/test_renamed_workers.py`, expected to fail.

**Since mended,** by [ids in place of names](../identity.md). The test passes.
