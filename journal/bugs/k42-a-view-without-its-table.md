# k42: `RESTRICT` and `CASCADE` overlook a view that is made at the same time (open)

**How it showed.** One connection makes a view and another drops its table with `RESTRICT` or `CASCADE`, either of them
in a transaction. Both commit, and the view fails when it is read. A bare `DROP TABLE` leaves views behind by design.

**Cause.** Not traced. Neither commit is refused because of the other.

**Fix.** None. It was found in the second try at k1.

**Test.** `test_k42_…` in `tests/bugs/test_clients.py`, expected to fail.
