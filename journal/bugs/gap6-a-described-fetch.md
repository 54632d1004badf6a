# gap6: a `FETCH` that was only described skipped rows

**Found by** an independent test of earlier testers' leads.

**How it showed.** After Describe of its portal, with no Execute, the cursor had moved.

**Cause.** A portal was opened to describe it, which runs a `FETCH`.

**Fix.** It is described by its cursor's columns.

**Cost.** None.

**Tests.** `test_gap6_…` in `tests/bugs/test_kept_values.py`.
