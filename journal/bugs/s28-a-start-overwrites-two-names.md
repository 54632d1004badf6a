# s28: a start overwrote a user's file named `stamp` or `cluster.new`

**How it showed.** A file of the user's named `stamp` in a new coordinator's folder got other contents. One named
`cluster.new` in a new worker's folder was gone. So were `tables/disk`, `tables/stamp` and a cluster's `cluster.json`. This
is what s11 left.

**Cause.** `Owner::claim` looked for strange files only in the folders that a node empties, and not at the single files
that it writes. `pivotwell cluster` did not call it.

**Fix.** Each owner also lists the files that it overwrites. In a folder that it has not marked, it refuses to start if
one of them has anything but the ids that an earlier version wrote there.

**Test.** `test_s28_…` in `tests/bugs/test_limits.py`.

**Cost.** None.
