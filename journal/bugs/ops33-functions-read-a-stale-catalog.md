# ops33: `to_regclass` and its kin answered from a stale catalog

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** After a restore, an administrator's `to_regclass('t')` was NULL for a confirmed table.

**Cause.** A statement needed no proof if it named no table but those of the nodes. Its functions were not looked at.

**Fix.** Any function or cast of `pg_catalog` needs the proof, but for a short list that knows only the session.

**Cost.** None.

**Tests.** `test_ops33_…` in `tests/bugs/test_histories.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
