# sec13: a session that began just as its password was replaced could take the account back

**Found by** an independent test of the fix of [led1](led1-an-open-session-undoes-a-lock-out.md).

**How it showed.** Threads kept opening Flight SQL connections with a leaked token while an administrator set a new password. In about one reset of 25, one of them could then set the password.

**Cause.** A session noted its user's password as it was when the session was made, which was a read of the catalog later than the check of the login.

**Fix.** The check itself puts hashes of the verifier and of the token's key into the identity that it returns. Nothing looks them up again.

**Cost.** None. **Test.** `sec13_…` in `crates/coordinator/src/logins.rs` puts the reset between the two.

**Second try.** An independent test only read the change.
