# k51: `set_config` took effect under `LIMIT 0`

**How it showed.** `SELECT set_config('timezone', …) LIMIT 0` changed the zone. PostgreSQL never calls it.

**Cause.** DataFusion computes one batch before it looks at the limit.

**Fix.** On the coordinator, what lies under `LIMIT 0` is not run.

**Tests.** `test_k51_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.

**Second try.** `FETCH FIRST 0`, a computed limit and a branch of a `UNION` agreed with PostgreSQL.
