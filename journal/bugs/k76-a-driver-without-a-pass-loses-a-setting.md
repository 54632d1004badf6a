# k76: without a user name, Arrow's JDBC driver can lose a setting at a reconnection (open)

**How it shows.** A time zone is set by `set_config`, or by a `SET` beside other statements. After a broken connection, queries run in UTC, with no error.

**Found by** a tester, in a third try at [k73](k73-a-driver-without-a-pass-loses-half-a-transaction.md).

**Cause.** That driver shows no pass, so its new connection cannot be told from a new client.

**Tried.** k73 refuses a text that is only `SET`, in two rounds. It goes by the text, which does not show these. To refuse any call that has left a setting changed was not tried.

**Test.** `test_k76_…` in `tests/bugs/test_drivers.py`, expected to fail.
