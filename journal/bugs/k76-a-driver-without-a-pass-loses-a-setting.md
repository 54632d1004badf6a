# k76: without a user name, Arrow's JDBC driver can lose a setting at a reconnection

**How it shows.** A time zone is set by `set_config`, or by a `SET` beside other statements. After a broken connection, queries run in UTC, with no error.

**Found by** a tester, in a third try at [k73](k73-a-driver-without-a-pass-loses-half-a-transaction.md).

**Cause.** That driver shows no pass, so its new connection cannot be told from a new client.

**Tried.** k73 refuses a text that is only `SET`, in two rounds. It goes by the text, which does not show these. To refuse any call that has left a setting changed was not tried.

**A bare client loses half a transaction too (k79).** With `pyarrow.flight`: `BEGIN`, an insert, a broken connection, another insert and `COMMIT` all succeeded, and the first row was lost. Plain queries were not checked at all.

**Fix.** A call is judged by its effect. Without a pass, a transaction that would leave a variable changed fails in the place of its commit, so that its writes go too, and a block that the call leaves open is rolled back. The check of the text is gone.

**A pass is not enough.** The proposed fix stopped there. But `pyarrow.flight` and the Java clients repeat the pass of their login, and ignore later ones, so with a user name the same half was lost. Now what any statement or option changes in a session is recorded in the catalog, as it was only for updates and prepared statements. The shell takes every pass, and is exempt.
A statement that is prepared in a transaction of which the pass knows nothing has that transaction's id in its handle. It used to commit by itself after a reconnection.

**Not chosen.**

- To allow a connection's first call, since it cannot have a pass yet. The connection can break just after it.
- To refuse at the `SET` itself. That also refuses `SET …; INSERT …; RESET …`, which leaves nothing.
- A cookie as the pass. Arrow's JDBC driver returns cookies, which would spare it the user name, but `pyarrow.flight` does not. Not tried.

**Cost.** A client without a pass can no longer send `SET` or `BEGIN` as a query of its own. One with a pass pays a synced write to the catalog for each such statement, and for its transaction's first change and end. Calls that change nothing pay nothing.

**Tests.** `test_k76_…` and `test_k79_…` in `tests/bugs/test_flight_reconnections.py`, `test_arrow_java.py` and `test_drivers.py`.

**Second try.** With one login's pass on several connections, a confirmed write was lost. The first connection sent `BEGIN`, and the second took over its recorded block, inserted a row, and never committed. That was new for `pyarrow.flight`, whose `BEGIN` had not been recorded, and old for ADBC with `authorization_header`.
A first fix recorded a block as lost if a plain query had begun it. That left ADBC's loss, so now a transaction goes on only with a pass from inside one, and is 25P02 otherwise. The cost is that a client which repeats its login's pass gets that error also if it reconnects before its transaction's first change.
An unchanged block of `BeginTransaction` is dropped instead. To call it lost made Java's `rollback` fail, and its statements name it, so they fail without it.
Sharing still hands one connection's settings to the next, and a connection that reconnects may find another's record in the place of its own, and lose half a transaction. No server can tell those connections apart, so the docs forbid it.
With the catalog's server down, `SET` was 08007 and `BEGIN` 57P03. A first insert, a `COMMIT` and a `ROLLBACK` waited and were right, each with and without a broken connection afterwards. 150 random conversations agreed with PostgreSQL.
