# q77: structs that met lost a field, and a field took any type

**How it showed.** In a second try at s25: a `UNION` or a `CASE` of two structs, one with a misspelled field, had NULL for it.
An `INSERT` put a date into an integer field as 18262. A timestamp for a `time` column was refused.

**Cause.** Structs are cast by name. The check of an assignment did not look inside lists and structs.

**Fix.** Structs that share only some of their names do not meet, which is 42804. Items and fields are checked as columns are,
and PostgreSQL's assignments among times are allowed.

**Test.** `test_q77_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Dates and booleans were refused as items of `int[]`, and decimals, floats and timestamps were assigned as in
PostgreSQL.
