# k15: a `set_config` that was never called took effect

**Showed.** `SELECT set_config('timezone', …) WHERE false` changed the zone. So did the call in an untaken `CASE`, in `EXPLAIN` and in `PREPARE`.

**Cause.** The call was recorded when the planner folded it.

**Fix.** It is volatile, and is recorded when it runs. A query on the coordinator that has it is computed whole before its first row
is sent. Workers cannot call it. So in their queries it must be a whole column of the outermost `SELECT` or `VALUES`. There it is still
folded, and counts only if the statement runs and yields a row.

**Tests.** `test_k15_…`, and `test_set_config_counts_if_it_is_called_and_its_statement_succeeds`.

**Cost.** Anywhere else in a query that reads a table, the call is refused with 0A000.

**Second try.** 29 statements with a call that runs or does not were held against PostgreSQL. That found k51, and two more
that are fixed since. A cursor's call counted from `DECLARE`, and now does from its first `FETCH`. In a query of workers, one whose rows
were all skipped by `OFFSET` did not count, so it is refused there. A portal that is only bound no longer makes its call either.
The tests are in `tests/bugs/test_drivers.py`.
