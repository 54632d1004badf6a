# q136: a correlated subquery reads an outer -0 as 0

**How it shows.** `SELECT (SELECT x::text FROM u WHERE id >= x LIMIT 1) FROM (VALUES ('-0'::float8)) v(x)` gives `0`, and PostgreSQL `-0`. With
`atan2` it is π for -π.

**Found by** one of the testers or developers: the note of it does not say which. The developer who listed the open bugs confirmed it.

**Cause.** A subquery is computed for the distinct outer values, and as keys the two zeros are one.

**Fix.** Those values are grouped and joined by the bits of their floats, also inside arrays and rows. To group by the value and its sign
would not do: the value itself comes out of each later aggregate as 0.

**Cost.** Two calls that copy no data, for each float that such a subquery reads. The estimates know less of those keys.

**Tests.** `test_q136_…` in `tests/bugs/test_remainders.py`, and `tests/test_correlated_floats.py`.

**Second try,** by a tester. It held in eight statements, with `real`, `NaN`, arrays, nested subqueries, `LATERAL`, `HAVING` and `UNION`. The earlier program was wrong in all eight.
