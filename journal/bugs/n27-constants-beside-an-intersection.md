# n27: `SELECT '1' INTERSECT SELECT 1` and `array_cat($1, $2)` were refused

**Found by** a review of what the README admitted.

**How it showed.** 42804 and 42883, where PostgreSQL answers.

**Cause.** The sides of `INTERSECT` and `EXCEPT` get aliases if their columns have one name, and the search for quoted constants stopped at an alias. Two untyped arrays were taken for texts.

**Fix.** The search goes through the alias, for parameters too. Such arrays are `text[]`.

**Cost.** None.

**Tests.** `test_n27_…` in `tests/bugs/test_untyped_values.py`.

**Second try,** by an independent test of this fix. It held, but `array_cat('{1}', '{2}')` is still 42883.
