# s42: after a failover, a coordinator that had not yet seen the lost commit went on

**How it showed.** An `INSERT` was confirmed at one coordinator, and the database failed over to a standby that lacked it. The other coordinator answered without
the row, and confirmed a change of its own. `RECOVER CATALOG` then refused, since each side had a commit that the other lacked.

**Found by** a tester of the operator's tools.

**Cause.** Nothing that this coordinator had seen was lost. It would have heard of the commit from the disks, in its next round, but the statements that had
waited for the database came first.

**Fix.** One of several coordinators starts again when it finds a new timeline, unless the server before had a synchronous standby. It finds that with its first
connection, before any statement uses it (s39). After a start it waits for the disks.

**Test.** `test_s42_…` in `tests/bugs/test_failover.py`.

**Cost.** With several coordinators, an asynchronous failover ends every connection, even if it has lost nothing.

**Left.** Where the server hides its timeline, or claims a synchronous standby and fails over to another, such a coordinator can give an old answer until its next round.
A change that it makes meanwhile is not confirmed (s41).

**Second try.** Eleven failovers under load with two coordinators, eight of them to a standby that lagged, and one with a user who is no superuser and
has a schema of their own. No answer lacked a confirmed row, and no recovery was refused.

**Mended later:** [s45](s45-a-failover-that-does-not-show.md).
