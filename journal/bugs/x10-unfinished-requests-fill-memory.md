# x10: any user could fill the coordinator's memory with unfinished requests

**How it showed.** 80 Flight SQL calls, each just short of 16 MiB, took 1.3 GiB. 750 unfinished console
requests took 1.5 GiB, for a user with 5 connections.

**Cause.** Only PostgreSQL messages counted toward the user's 128 MiB. The console took its seat after the
body, and waited for ever on a user's connection.

**Fix.** Flight SQL messages count by their announced lengths, before they are buffered, until the call is
answered (`flight/incoming.rs`). A user has at most 4,096 unanswered calls. The console opens the session
first, and then takes room for the body. A connection that runs no script is closed in the end.

**Tests.** `test_x10_…` in `tests/bugs/test_security.py`.

**Cost.** A large request that finds no room for 30 s fails with `53400`. It cannot wait for ever as with
PostgreSQL, since calls share their connection's window, and one that waits can keep another from ending.

**Second try.** 5,120 unfinished Flight SQL calls of one user, and 750 unfinished console requests, held up nobody else.
Memory was not measured.
