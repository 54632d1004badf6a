# k38: an `INSERT` cannot cast one parameter to two types

**How it showed.** With asyncpg, `INSERT … VALUES ($1::timestamp, $1::date)` fails with 42P08. PostgreSQL takes
it, and so did we before k7's fix.

**Cause.** Not traced. The refusal that k7's fix brought for a parameter in columns of two types seems to count
explicit casts too.

**Fix.** Where the columns differ and the first use has a cast, the parameter is described by that cast's type.

**Test.** `test_k38_…` in `tests/bugs/test_second_tries.py`.

**Second try.** Ten shapes of `INSERT` were bound by asyncpg and psycopg. One failed: a query in brackets, whose
parameters did not get their columns' types. They do now.
