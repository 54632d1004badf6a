# sec3: a demoted administrator's waiting statement still committed

**How it showed.** Without a quorum, her `ALTER USER eve SUPERUSER` waited. A demotion overtook it. When the workers were back, both succeeded, hers last.

**Found by** an independent test of rights.

**Cause.** Rights were checked before the wait, and a lone statement's never again.

**Fix.** A commit names its author, whose rights are checked in the database's transaction, against the users as they are there. So is a retirement's.
An export's is checked just before it is published.

**Cost.** A write whose author is demoted while it runs now fails.

**Tests.** `test_sec3_…` in `tests/bugs/test_lock_outs.py`.

**Second try.** An independent test of the clients only reran these tests, which passed.
