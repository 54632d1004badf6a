# pol7: a refresh showed a view's owner what the refresher's login sees

**Found by** an independent test of the fix of pol3, which refreshed a materialized view in its owner's role.

**How it showed.** A user made a materialized view of `system.queries`, an administrator's job refreshed it, and the user read everybody's statements. Policies on `session_user` or `is_superuser` gave hidden rows.

**Cause.** `SET ROLE` changes the rights. The system tables and those two go by the login.

**Fix.** The query is planned with the owner's whole identity. Only the check that the statement may run still goes by the login.

**Cost.** A view of a system table that checks its reader's login cannot be refreshed if its owner is a group, or is locked out.

**Test.** `test_pol7_…` in `tests/bugs/test_policies.py`.
