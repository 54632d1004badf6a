# k41: `substr` refused the integers that psycopg binds

**How it showed.** `substr(name, %s, %s)` with 2 and 1 gave an internal error of DataFusion's.

**Cause.** psycopg binds small numbers as `smallint`, and DataFusion's planner refuses that type there before our typing
sees the call.

**Fix.** A position that is no plain number gets 0 added, which makes it an `integer`.

**Tests.** `test_k41_…` in `tests/bugs/test_second_tries.py`. The fuzzer of parameters found no other function that
refuses a `smallint`.

**Cost.** None.

**Second try.** `substring … FROM … FOR`, `overlay` and a NULL agreed with PostgreSQL. `substr` of a `bytea` gives 42883.
