# cli18: over TLS, libpq reported every cancel as failed

**Found by** an independent test of the clients.

**How it showed.** psycopg's `cancel_safe()` raised "unexpected eof while reading", though the query was cancelled.

**Cause.** The request's socket was dropped without TLS's closing message.

**Fix.** It is shut down first, and so is a session's socket at its end.

**Tests.** `test_cli18_…` in `tests/test_logins.py`. **Cost.** None.
