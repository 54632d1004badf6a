# q92: a percentile drew a volatile value several times

**How it showed.** `percentile_disc(1) WITHIN GROUP (ORDER BY CASE WHEN random() < 0.5 THEN 1 END)` was NULL in half of the groups. So
was `mode()` of such a value, and a volatile `FILTER` did the same. Each of several fractions had values of its own.

**Cause.** These calls are spelled as a count and a list of the values that are not NULL. The count, the list and their tests for NULL
each computed the value.

**Fix.** A volatile value is collected once, and the NULLs are taken out of that list, which is also what is counted.

**Test.** `test_q92_…` in `tests/bugs/test_statements.py`.

**Cost.** Such a list holds the NULLs too until its group is complete.

**Second try.** Volatile values under several fractions, a varying fraction, `DESC` and `mode()` were each drawn once.
