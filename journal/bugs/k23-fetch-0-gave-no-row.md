# k23: `FETCH 0` gave no row

**How it showed.** PostgreSQL repeats the current row, and `MOVE 0` counts it.

**Cause.** A cursor did not remember its row.

**Fix.** It does, until it reads on.

**Test.** `test_k23_…` in `tests/bugs/test_clients.py`.

**Cost.** An open cursor holds on to its last batch.

**Second try.** `FETCH 0` and `MOVE 0` before the first row, after `MOVE`, past the end and after `ROLLBACK TO` agreed with PostgreSQL.
