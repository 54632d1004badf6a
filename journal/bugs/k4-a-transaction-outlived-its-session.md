# k4: after a reconnection the shell went on outside its transaction

**Showed.** With the coordinator killed in mid-script, a read-only transaction wrote, a repeatable one read other rows, and a `SET LOCAL` lasted.

**Cause.** The pass, from which a new session is made, did not say that a transaction was open, and had local settings as lasting ones.

**Fix.** The pass has the committed settings, and the open transaction (`flight/pass.rs`). One that consists only of its time, modes
and settings goes on in the new session. After any other, the next statement fails with 25P02, and so does all that follows until the
block is ended. Flight SQL's transaction ids now name their session, for clients that do not return passes. `CloseSession` rolls back.

**Tests.** `test_k4_…`, and `test_a_dead_coordinator_leaves_nothing_and_a_driver_is_told` for ADBC.

**Cost.** The pass has a new entry while a transaction is open, which an older coordinator refuses.

**Tried.** Failing every transaction that had set something broke `test_settings_outlive_a_restart_of_the_coordinator`, since ADBC is always in one.

**Second try.** The shell's coordinator was killed in 21 states of a session: with a savepoint, a cursor, a write, local
and lasting settings, and after `AND CHAIN`. Each went on as it would have, or failed. One thing was lost: that a
transaction had read, so that it could still be made `READ WRITE`. The pass carries that now.
