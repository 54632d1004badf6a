# cli33: a rollback can still succeed after the commit (open)

**Found by** an independent test of the fix of cli26.

**How it shows.** The connection breaks after a commit that was sent as SQL, or the rollback comes after 128 later ends in the same row of the catalog.

**Cause.** Only `EndTransaction` records an ending, and one that has been dropped reads as none. No fix has been tried.

**Test.** `test_cli33_…` in `tests/bugs/test_flight_reconnections.py` is expected to fail.
