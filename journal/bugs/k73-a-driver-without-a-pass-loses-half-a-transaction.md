# k73: a driver that shows no pass committed half a transaction

**How it showed.** With Arrow's JDBC driver and no user name, `BEGIN`, an `INSERT`, a broken connection, another `INSERT` and `COMMIT` all succeeded. Only the second row was there.

**Found by** a tester, in the second try at k66, whose fix had made those statements run at all.

**Cause.** That driver returns a pass only after a login, and reconnects unasked. Nothing then tells its new connection from a new client.

**Fix.** So no right answer can be known, and an update that is only `BEGIN` or `SET` is refused if its call has no pass. The hint says to give a user name.

**Test.** `test_k73_…` in `tests/bugs/test_drivers.py`.

**Cost.** That refusal. A client of one's own that sends these as queries must return the pass, as [the docs](../../docs/flight.md) say.
