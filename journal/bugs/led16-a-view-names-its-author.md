# led16: `pg_roles` showed a reader the administrator who made her view

**How it showed.** Once she was granted a view, she saw its owner's login, with `rolsuper`.

**Found by** an independent test of earlier leads.

**Cause.** Each view's owner was added to the roles, whether or not she might see that user.

**Fix.** To her the view belongs to the role `pivotwell`, as tables do.

**Cost.** None.

**Tests.** `test_led16_…` in `tests/bugs/test_lock_outs.py`.

**Second try.** An independent test of the clients only reran these tests, which passed.
