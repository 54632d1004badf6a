# q119: after a set operation, an integer was printed with decimals

**How it showed.** `SELECT x::text FROM (SELECT id AS x FROM t UNION SELECT price FROM t) z` gave `'1.00'`, where PostgreSQL gives `'1'`.
So did `EXCEPT`.

**Found by** the fixer of q117, while comparing set operations with PostgreSQL.

**Cause.** Values keep their own scales only in a statement that can make text of a `numeric`. That is judged on the plan as written,
where a set operation has the types of its first input, so the cast seemed to be of an integer.

**Fix.** A statement that makes any text also keeps the scales if a set operation hides a `numeric` in that way, as it did for `CASE`.

**Test.** `test_q119_…` in `tests/bugs/test_numerics.py`.

**Cost.** In such a statement, a column in which several scales meet is a plain `numeric`, which is slower.

**Second try.** `UNION ALL`, `EXCEPT` and `INTERSECT` of 81 pairs of numbers held. The shared column of an inner `USING` of an integer and a `numeric(10, 2)`
was still printed as 2.00. It is now taken from the side that PostgreSQL takes it from.

**Another try,** by a tester. About 800 statements over `USING` of 72 pairs of number types held, but for a declared `numeric(38, 20)`, which is taken for a plain one. On the right of another declared scale it now gives the shared column its 20 decimals, which was right before. That is q139.
