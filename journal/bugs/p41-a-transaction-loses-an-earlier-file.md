# p41: a transaction fails if an earlier statement's file loses every copy (open: no fix is possible)

**How it showed.** In a second try at p2 and p5. `BEGIN; INSERT …`, the only holder is emptied, and `COMMIT` gives 40001. With two
copies both holders must go before either is repaired. A later statement that reads those rows fails with 58030.

**Cause.** Only the statement at hand can start over.

**Why nothing can mend it.** It is p18 for writes. The client has been told how many rows the statement wrote, may have read
them, and has chosen its next statements by that. To run it again gives other rows if it draws random ones, or if what it read
has changed. To keep the rows elsewhere is one more copy, which one more fault takes. The same faults would take these rows
after the commit, too.

**Tests.** `test_p41_…` in `tests/bugs/test_promises.py`. One is expected to fail, and one shows that nothing changes.
