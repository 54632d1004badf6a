# k65: a pool of asyncpg could not take a connection back

**How it showed.** Every release of a pooled connection raised an error, and closed the connection.

**Found by** a reviewer of the clients' fixes, with the real drivers.

**Cause.** The pool resets a connection with `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL`. The function was unknown, and `UNLISTEN *` was not read.

**Fix.** Both do nothing, which is right: there are no advisory locks, and nothing to listen to.

**Test.** `test_k65_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try,** by a tester. Released an asyncpg pool's connection after 10 kinds of leftover (settings, open and failed blocks, a held cursor); the next user always got a clean session. It held.
