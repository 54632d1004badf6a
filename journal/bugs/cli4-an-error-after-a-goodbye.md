# cli4: programs with node-postgres crashed when they closed a connection

**Found by** an independent test of the clients.

**How it showed.** `connect()`, a query and `end()` ended the process with an unhandled FATAL 57014.

**Cause.** A connection's last words were its reason for ending, also if that was the client's own `Terminate`. That driver reads on after it.

**Fix.** A client that has said goodbye, or has closed its side, is sent no reason.

**Tests.** `test_cli4_…` in `tests/bugs/test_outcomes.py`. **Cost.** None.

**Second try.** It held in an independent test of 300 ends and pools.
