# k74: a JDBC batch of a statement without parameters runs once (open)

**How it shows.** With Arrow's JDBC driver, a prepared statement that has no `?` is added to a batch three times. It runs once, and the driver returns one count.

**Found by** a tester, in the second try at [k66](k66-an-update-without-parameters-is-not-run.md).

**Cause.** The driver sends a batch of no columns and no rows, as it does for a single update.

**Tried.** k66's fix runs a statement once for each row of such a batch, so a driver that sends the count gets it. This one does not, and a refusal would fail every single update too.

**Test.** `test_k74_…` in `tests/bugs/test_drivers.py`, expected to fail.
