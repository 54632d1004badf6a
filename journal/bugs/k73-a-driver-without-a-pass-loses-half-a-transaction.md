# k73: a driver that shows no pass committed half a transaction

**How it showed.** With Arrow's JDBC driver and no user name, `BEGIN`, an `INSERT`, a broken connection, another `INSERT` and `COMMIT` all succeeded. Only the second row was there.

**Found by** a tester, in the second try at k66, whose fix had made those statements run at all.

**Cause.** That driver returns a pass only after a login, and reconnects unasked. Nothing then tells its new connection from a new client.

**Fix.** So no right answer can be known, and an update or a prepared statement that leaves a transaction open, or is only `SET`, is refused if its call has no pass. The hint says to give a user name.

**Test.** `test_k73_…` in `tests/bugs/test_drivers.py`.

**Cost.** That refusal. A client of one's own that sends these as queries must return the pass, as [the docs](../../docs/flight.md) say.

**Second try,** by a tester. Nine ways to begin a transaction with Arrow's JDBC driver. With a user name none committed a part. Without one, a prepared `BEGIN`, and a `BEGIN` that another statement follows, get past the refusal, and half a transaction commits. With a user name too, a zone from a prepared `SET` or from `set_config` is lost at a reconnection. Both ways past the refusal are now closed, and what a prepared statement sets is recorded. A third try, with 70 ways to begin a transaction, committed none in part, and found k76.
