# p46: a worker that was away during `ACCEPT CATALOG` stopped the cluster when it came back

**How it showed.** Every statement gave 55000 again, until the catalog was accepted a second time. `RECOVER CATALOG` could not help.

**Found by** a developer, while going over the fix of p21.

**Cause.** The worker remembered a commit of an epoch that neither the old catalog nor the other workers had heard of. There were two rules for
whether a catalog accounts for a commit. That for archives and coordinators knew an acceptance by its leap in revisions, and that for disks did not.

**Fix.** There is one rule, `Epochs::know`. The worker's later files are set aside, as the others' were.

**Test.** `test_p46_…` in `tests/bugs/test_recovery.py`, on both catalogs. **Cost.** None.

**Second try.** Some fifteen acceptances under load, most with a worker away that came back later. None was undone. Workers of another cluster were
still refused by a catalog that had been accepted, and kept their files.
