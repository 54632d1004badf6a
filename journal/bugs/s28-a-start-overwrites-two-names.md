# s28: a start overwrites a user's file named `stamp` or `cluster.new` (open)

**How it showed.** A file of the user's named `stamp` in a new coordinator's folder gets other contents. One named
`cluster.new` in a new worker's folder is gone. This is what s11 left.

**Cause.** `Owner::claim` looks for strange files only in the folders that a node empties, and not at the single files
that it writes.

**Tests.** `test_s28_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
