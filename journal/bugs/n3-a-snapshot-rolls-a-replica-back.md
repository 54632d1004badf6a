# n3: a replica that a snapshot rolled back vouched for an old catalog (narrowed)

**Found by** an independent test of the limits that the docs admitted.

**How it showed.** A machine with the catalog and one worker went back. With a worker that had missed the commit, and the third away, the old view answered.

**Cause.** A snapshot leaves no trace on the disk.

**Fix.** The rule of [n1](n1-given-up-workers-vouch.md): a disk is rolled back only while its worker is stopped. A coordinator whose folder went back with it has no
intact record, and one whose folder did not has the lost commit in its record.

**Rejected.** A boot id on each disk. It needs a new format, and misses a volume that is rolled back under a machine that runs.

**What is left, and why no fix is possible.** Take three workers, and two runs that are the same until all nodes are killed.

| | An ordinary fault | A rollback |
|---|---|---|
| Then | Nothing happens. | Another coordinator confirms an insert. Snapshots put the database and two workers back. |
| At last | The first coordinator and two workers start. The third stays away. | The same. |
| The right thing | To answer: the loss of one node must not stop the cluster. | Not to answer. |

The nodes that run have the same bytes and the same times on their disks in both, so any rule does the same in both. One that waits for the third worker
turns each start with a dead replica into an outage until an administrator comes, who has no more to go by. It also only moves the limit: if the snapshots took the
third worker too, nothing anywhere remembers the insert. A quorum outlives the loss of a minority's writes, and here a majority has lost them. Only a witness that is never rolled
back could tell, and the cluster has none. The same holds with one rolled-back worker beside one that had missed the commit, and for two namesakes that each joined another coordinator.

What can be done is done. Any trace makes the coordinator wait for all: a restored file, a copied folder, a reboot or a new folder of its own. A worker that returns with the commit stops the cluster.
If the others have outvoted it by then, [its history is kept](ops25-copied-disks-outvote-a-confirmed-commit.md).

**Cost.** If all machines restart and a replica does not come back, the cluster needs `ACCEPT CATALOG`.

**Tests.** `test_n3_…` in `tests/bugs/test_histories.py`. The last two are the runs of the table, and the rollback is expected to fail.
