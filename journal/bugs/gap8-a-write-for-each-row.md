# gap8: `executemany` writes under 100 rows a second (open: it is work on speed)

**How it shows.** pandas' `to_sql` through psycopg 3 took 13 to 16 s for 1,000 rows, and under 0.2 s with `method="multi"`.

**Found by** an independent test of the others' leads.

**Cause.** The driver sends an `INSERT` for each row, and each is a query on the cluster.

**Why it stays.** The cure is to join a pipeline's runs of one statement into one write. It breaks no promise.

**Test.** `test_gap8_…` in `tests/bugs/test_open_limits.py`, expected to fail. It counts the writes, and times nothing.
