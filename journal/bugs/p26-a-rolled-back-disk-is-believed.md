# p26, L12: a coordinator whose whole disk is rolled back gives old answers (open)

**How it showed.** The catalog and the file `stamp` are put back to before a view was replaced, and the workers come
back with empty disks. The old view answers.

**Cause.** A stamp that is rolled back in place keeps its time of birth, so it is not known for a copy. It agrees with
the old catalog, and no worker is there to contradict it.

**Tests.** `test_p26_…` in `tests/bugs/test_limits.py`, expected to fail.

**Tried.** Nothing beyond p8, whose page says why the coordinator does not always wait for most disks.
