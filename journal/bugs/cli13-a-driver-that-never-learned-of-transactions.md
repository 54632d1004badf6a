# cli13: an ADBC connection from during an outage kept the rows that it rolled back

**Found by** an independent test of the clients.

**How it showed.** Without a user name, `connect()` succeeded while the coordinator or the catalog was down, with only a warning. Later each insert committed by itself, and `rollback()` did nothing.

**Cause.** The driver asks once, as it connects, whether the server has transactions. It takes any failure for a no. That is inferred from its behaviour.

**Fix.** The session and its pass note whether that question has been answered. Until it has, or `BeginTransaction` has been called, ADBC's writes fail with 25006, and say to connect again. Its queries run.

**Not chosen.** To answer the question without the catalog. That does nothing for a coordinator that is down.

**Tests.** `test_cli13_…` in `tests/bugs/test_outcomes.py`.

**Cost.** Such a connection cannot write even if its program wanted autocommit, since the two look alike. Format: a pass may have one more field.

**Second try.** An independent test found [cli31](cli31-a-healthy-driver-was-refused-writes.md).
