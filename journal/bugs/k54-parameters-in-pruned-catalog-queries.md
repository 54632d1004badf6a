# k54: SQLAlchemy could not reflect a table through asyncpg

**How it showed.** Reflection, and with it pandas' `to_sql(if_exists="replace")`, failed with "expected str, got int".
Its `ROWS $1::INTEGER PRECEDING` was refused too, which k46's fix had left.

**Cause.** What reads an empty table of `pg_catalog` is dropped before planning, and its parameters with it, so they
were described as texts.

**Fix.** Where the plan tells nothing, a parameter has the integer, boolean or interval that it is cast to. An offset
may have such a cast.

**Tests.** `test_k54_…` and `test_k46_…` in `tests/bugs/test_parameters.py`.

**Cost.** None.

**Second try.** 20 methods of SQLAlchemy's inspector, and pandas' `to_sql` and `read_sql_table`, worked through asyncpg.
