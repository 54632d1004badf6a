# gap8: `executemany` wrote under 100 rows a second

**How it shows.** pandas' `to_sql` through psycopg 3 took 13 to 16 s for 1,000 rows, and under 0.2 s with `method="multi"`.

**Found by** an independent test of the others' leads.

**Cause.** The driver sends an `INSERT` for each row, and each is a query on the cluster.

**Fix.** A pipeline's runs of one `INSERT … VALUES` are one write (`session/batch.rs`).

**Test.** `test_gap8_…` in `tests/bugs/test_open_limits.py`. It counts the writes, and times nothing.
