# q136: a correlated subquery reads an outer -0 as 0 (open)

**How it shows.** `SELECT (SELECT x::text FROM u WHERE id >= x LIMIT 1) FROM (VALUES ('-0'::float8)) v(x)` gives `0`, and PostgreSQL `-0`. With
`atan2` it is π for -π.

**Found by** one of the testers or developers: the note of it does not say which. The developer who listed the open bugs confirmed it.

**Cause.** Not looked for. A subquery is computed for the distinct outer values, and as keys the two zeros are one, so that is the likely place.

**Tried.** Nothing. It was confirmed after the last change to the code, so no fix was attempted.

**Test.** `test_q136_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
