# p26, L12: a coordinator whose whole disk is rolled back gives old answers (narrowed; the rest cannot be fixed)

**How it showed.** The catalog and the file `stamp` were put back to before a view was replaced. The old view answered
until a worker joined that knew better. By reading, so it would at a coordinator that had been down while another replaced the view.

**Cause.** A coordinator took its own record for proof. One that is rolled back in place keeps its time of birth, so it
was not known for a copy. And one of several coordinators never has a record of what the others did without it.

**Fix.** A disk is rolled back while its machine is down, so the record names the boot in which it was written. It also
says whether there has ever been another coordinator. In either case half of the known disks must speak first.

**Test.** `test_p26_…` in `tests/bugs/test_recovery.py`. The one in `tests/bugs/test_limits.py` is what is left, and is
expected to fail.

**Cost.** After a reboot, or as one of several, a coordinator that starts with most workers away waits for them, and
after 45 s gives 55000. `stamp` has one more word.

**Why the rest cannot be fixed.** In the test that is left, the catalog and the record are rolled back and every worker's
disk is emptied. No byte of any node then differs from a cluster in which the view was never replaced, and whose workers
were emptied during a restart. That one must answer: it is how a cluster with only external tables and scratch disks
comes up. A program cannot act differently on the same bytes. The same holds, until one of them joins, if all that heard
of the commit are within the half that is away: a cluster of two must restart with one worker lost.
