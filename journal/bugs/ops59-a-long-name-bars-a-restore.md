# ops59: a very long name barred the move to PostgreSQL

**Found by** an independent test of the operator's tools.

**How it showed.** SQLite accepted a table whose name had 6,000 bytes. Its backup could not be restored into PostgreSQL.

**Cause.** Names had no bound, and an entry of PostgreSQL's indexes may have 2,704 bytes.

**Fix.** A new table or view, a worker, and a login to a cluster without users may have a name of 1,024 bytes. A longer one is 42622. Accounts already had a bound.

**Not chosen.** To cut names at 63 bytes, as PostgreSQL does. Longer ones work today, and two of them would become one.

**Cost.** A longer name of an earlier version can be read, written, replaced and dropped. It must be copied to a shorter one before a move to PostgreSQL.

**Tests.** `tests/bugs/test_long_names.py`.
