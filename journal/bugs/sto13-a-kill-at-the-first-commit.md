# sto13: a kill at a new cluster's first commit left it refusing everything

**Found by** an independent test under load and faults.

**How it showed.** After the restart each statement failed with 55000, though all workers were active.

**Cause.** A new replica is filled before it joins the set, but before the first commit there is no record to fill it with. So the first replicas looked emptied.

**Fix.** They note revision 0 before that commit. Any record may follow revision 0, which a damaged stamp also stands for.

**Not chosen.** To believe empty disks while the catalog has only its first commit. A catalog that was rolled back so far would be believed too.

**Cost.** One call to each of the first replicas, once.

**Test.** `test_sto13_…` in `tests/bugs/test_histories.py`.
