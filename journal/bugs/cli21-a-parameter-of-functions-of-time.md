# cli21: an untyped parameter has a type for each function of time

**Found by** an independent test of SQL and the clients.

**How it showed.** After `age($1, a_timestamp)`, `$1 AT TIME ZONE 'UTC'` takes it for a `timestamptz`. A cast of the first use avoids it.

**Cause.** A type is fixed only if some use demands it, and these functions merely accept one.

**Open.** No fix has been tried. An accepted type can be the planner's guess, and fixing a guessed `timestamp` would cut a value's zone. So each such function needs a rule of its own.

**Test.** `test_cli21_…` in `tests/bugs/test_items_and_parameters.py`, expected to fail.
