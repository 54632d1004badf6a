# sec11: a lookup in a hiding view that is larger than the disks fails (open)

**How it shows.** A view hides rows of a CSV table, or of an external table with declared columns. If the columns that a query uses do not fit the workers' disks, even a lookup fails with 53100.

**Found by** an independent test of the fix of [n10](n10-a-value-that-a-scan-refuses.md), which causes it. That fix stays, since the leak was worse.

**Cause.** A view that is [computed apart](../isolated-views.md) is stored whole before its reader's conditions apply. Not tried: to apply them in the view's own stage, above a boundary that no condition crosses.

**Test.** `test_sec11_…` in `tests/bugs/test_hidden_values.py` is expected to fail.
