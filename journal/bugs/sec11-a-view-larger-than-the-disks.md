# sec11: a lookup in a hiding view of a large lake table failed with 53100

**Found by** an independent test of the first fix of [n10](n10-a-value-that-a-scan-refuses.md), which caused it.

**How it showed.** The table was of CSV, or had a time or declared columns. The view's rows did not fit the workers' disks.

**Cause.** Such a view was [computed apart](../isolated-views.md), and so stored whole.

**Fix.** Its scans are [audited](../audited-scans.md), and it is planned like any other. **Cost.** That page has it.

**Test.** `test_sec11_…` in `tests/bugs/test_hidden_values.py`. A first scene passed without the fix, since its 48 MB stayed in memory.

**Second try.** An independent test found sec15.
