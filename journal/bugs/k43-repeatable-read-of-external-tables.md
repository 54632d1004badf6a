# k43, L23: `REPEATABLE READ` does not hold for an external table (open)

**How it showed.** A file is added to a table's folder between two equal queries of one transaction. The sum goes from 1 to 3,
with no error.

**Cause.** Each query lists the files anew, and the transaction's snapshot does not say what was listed.

**Tests.** `test_k43_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing yet.
