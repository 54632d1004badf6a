# x17: a demoted administrator went on with their open transaction

**How it showed.** After `NOSUPERUSER`, a `COMMIT` dropped a table, and the end of a pipeline made a new
administrator. With an uncommitted `ALTER USER … SUPERUSER` of their own, they still read every table.

**Cause.** Changes wait for the commit and hold no lock, so they can be kept ready for any time. A statement
is planned with the rights that its own transaction shows.

**Fix.** A transaction in which an administrator has changed something goes on, and commits, only while they
still are one.

**Test.** `test_x17_…` in `tests/bugs/test_security.py`.

**Cost.** One more small read of the catalog for each later statement of such a transaction.

**Second try.** It held for a grant, a limit, an insert and a held cursor, ended by `END`, `COMMIT AND CHAIN` or after a savepoint, both
for a demoted user and for one who was dropped and made again.
