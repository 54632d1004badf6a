# n2: a catalog that was rolled back in place was believed without its replicas

**Found by** an independent test of the limits that the docs admitted.

**How it showed.** It went back to before a second coordinator stood in, or before the first worker joined. With the workers away, `pg_views` gave the old views.

**Cause.** `judge` took a lone coordinator's record for a proof, and believed any catalog without replicas.

**Fix.** The record proves nothing. A catalog without replicas is believed only if it has no commit, or the coordinator's record is intact.

**Cost.** A coordinator that starts with most replicas away waits for them, or for `ACCEPT CATALOG`.

**Tests.** `test_n2_…` in `tests/bugs/test_histories.py`.
