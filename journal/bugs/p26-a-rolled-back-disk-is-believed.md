# p26, L12: a coordinator whose whole disk is rolled back gives old answers

**How it showed.** The catalog and the file `stamp` were put back to before a view was replaced. The old view answered
until a worker joined that knew better, and for good if all workers had been emptied. So it would at a coordinator that
had been down while another replaced the view.

**Cause.** A coordinator took its own record for proof. One that is rolled back in place keeps its time of birth, so it
was not known for a copy. And one of several coordinators never has a record of what the others did without it. Where disks
had to speak, an emptied one counted like any other, and if all had been replaced then none was needed.

**Fix.** The record names the boot and the moment in which it was written. A disk is rolled back while its machine is down,
and a file that is put back has a later time of change, which no program can set. It also says whether there has ever
been another coordinator. In all these cases half of the known disks must speak first. Until they have, the catalog lists
no new disk, so none passes for a witness. If the record may have been rolled back and every known disk has been
replaced, the catalog is refused until `ACCEPT CATALOG`.

So is a catalog that has moved. One that is believed notes its home: the time of birth of its file, or in PostgreSQL the timeline and
the OID of a table. A copy, a dump and a promoted standby have another, and a backup notes none that any database has.

**Tests.** `test_p26_…` in `tests/bugs/test_recovery.py` and `tests/bugs/test_limits.py`. One of the latter is what is left,
and is expected to fail.

**Cost.** After a reboot, or as one of several, a coordinator that starts with most workers away waits for them, and
after 45 s gives 55000. A cluster whose coordinator's machine restarts while all workers lose their disks needs
`ACCEPT CATALOG`. So does a backup that is restored for nodes that are all new. `stamp` has three more words, and the catalog a counter `home`.

**What is left, and why.** In the test that is left, the catalog is rolled back in place, as by a disk's snapshot, and the folder of every node is emptied. All
that any node then has is a catalog that was once the latest, in the file in which it was, as it is when all nodes of a cluster of external tables restart
with scratch disks. That one must answer, or no such cluster could come up without an administrator. The same holds, until one of them joins, if
all that heard of the commit are within the half that is away: a cluster of two must restart with one worker lost.

**Second try.** The claim that no byte tells a record that was put back was false, and emptied disks counted as witnesses.
Both are mended above.

**Third try**, at the home. A coordinator noted it only once, so a failover that it had lived through was held against the catalog at its next start, and workers
with scratch disks needed `ACCEPT CATALOG`. It is now compared once a second.

**Another try,** by a tester. A standby that lagged took over under one and under two running coordinators. Its home was never noted, and it was still refused after all nodes had been emptied (three runs).

**Fourth try.** [The quorum](../catalog-quorum.md) replaced the rules above about halves of the disks. An emptied replica now counts as one that may have known better, and so does
one whose folder was copied back while another is silent. With stored tables, a catalog whose replicas are emptied is refused even if every node is. What is left is
a cluster without stored tables, and is among the limits in `docs/catalog.md`.

**Second try.** Three disks were emptied in turn, as was a lone worker's, and then the catalog was lost: `RECOVER` gave everything back. Two refusals remain, and neither answers wrongly.
A cluster without stored tables needs `ACCEPT CATALOG` if its workers are emptied while its coordinator's machine restarts, as at `40717ff6`. And workers that are
drained one by one leave the last as the only replica. If its disk and the catalog are then lost, `RECOVER` fails with 55000, where `40717ff6` succeeded.

**Fifth try.** What was left cannot be noticed, but it can be refused. Emptied replicas now prove no catalog that has a commit, whatever the coordinator's record says.
The cost is that a cluster whose workers and coordinator all restart on scratch disks needs `ACCEPT CATALOG`. A coordinator that runs meanwhile still fills them again.
`test_p26_nor_does_one_that_is_rolled_back_in_place` passes, and the two tests that demanded such a start now demand the refusal.
