# cli21: an untyped parameter has a type for each function of time

**Found by** an independent test of SQL and the clients.

**How it showed.** After `age($1, a_timestamp)`, `$1 AT TIME ZONE 'UTC'` takes it for a `timestamptz`. A cast of the first use avoids it.

**Cause.** A type is fixed only if some use demands it, and these functions merely accept one.

**Fix.** The overload that a function of time resolves to demands its types of time, and a series of times demands those of its bounds and its step.
The planner's guess plays no part, so it cannot cut a zone. The same test had seen `a_date IN ($1, a_timestamp)` make `$1` a timestamp. Items that read no column now meet the tested value first, as in PostgreSQL.

**Cost.** None.

**Test.** `test_cli21_…` in `tests/bugs/test_declared_types.py`: twelve first uses, against PostgreSQL.

**Second try.** It held in an independent test of these fixes.
