# led1: a user undid `PASSWORD NULL` from her open session

**How it showed.** She set a new password, logged in with it, and read.

**Found by** an independent test of earlier leads.

**Cause.** Any session could set its user's password, whatever had become of the one that it had logged in with.

**Fix.** `PASSWORD NULL` ends a user's sessions and answers, as `DROP USER` does. A session sets its own password only while the one that it has logged in with, or has
set since, is current. The commit checks that, so a leaked password that is replaced cannot be taken back either.

**Cost.** A user with two sessions who changes her password in one must connect again to change it in the other.

**Tests.** `test_led1_…` in `tests/bugs/test_lock_outs.py`.

**Second try.** An independent test broke it in two other ways: [sec12](sec12-a-short-lock-out-ended-no-session.md) and [sec13](sec13-a-login-that-raced-a-reset.md).
