# k65: a pool of asyncpg could not take a connection back

**How it showed.** Every release of a pooled connection raised an error, and closed the connection.

**Found by** a reviewer of the clients' fixes, with the real drivers.

**Cause.** The pool resets a connection with `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL`. The function was unknown, and `UNLISTEN *` was not read.

**Fix.** Both do nothing, which is right: there are no advisory locks, and nothing to listen to.

**Test.** `test_k65_…` in `tests/bugs/test_clients.py`.

**Cost.** None.
