# cli8: `executemany` with an empty Arrow table failed its transaction

**Found by** an independent test of the clients.

**How it showed.** 08P01, and then 25P02 at the commit.

**Cause.** A stream with columns and no batch was taken for one run without values.

**Fix.** It is no run, as an empty batch is.

**Cost.** None.

**Tests.** `test_cli8_…` in `tests/test_flight.py`.

**Second try.** It held in an independent test's own cases.
