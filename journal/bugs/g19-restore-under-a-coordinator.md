# g19: `pivotwell restore` changed a catalog under its coordinator

**How it showed.** A catalog with no tables was restored into while its coordinator ran. That coordinator
could keep its old users.

**Cause.** `restore` looked only for tables and views.

**Fix.** It also refuses while a coordinator's lease is being renewed.

**Test.** `test_g19_…` in `tests/bugs/`.

**Cost.** Just after a kill, `restore` waits 4 s for the lease to end.

**Left.** A coordinator that is paused for longer than its lease is not seen.
