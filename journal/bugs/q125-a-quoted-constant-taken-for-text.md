# q125: four places refused a constant or a parameter of no stated type

**How it showed.** `avg(price) * '2'`, `CASE WHEN k = 1 THEN '0' ELSE price END * 2` and `array_append(days, '2020-01-02')` were
errors of class 42. PostgreSQL reads the constant as what it meets. `log(2, $1)` failed likewise.

**Found by** the fuzzers of expressions and of parameters, among their refusals, while k62 was mended.

**Cause.** DataFusion's planner gives each expression a type before ours is decided. It doubled the 20 provisional decimals of a plain
`numeric` past what a decimal can have, and took the other two constants for text.

**Fix.** Such a factor is read as a `numeric` first. The other constants are hidden from the planner, as those of `coalesce` were.
A parameter of `log` with a base is a `numeric`.

**Test.** `test_q125_…` in `tests/bugs/test_numerics.py`.

**Cost.** None.

**Second try.** About 230 forms of `CASE`, products and `array_append` with quoted constants found no regression, and no difference in value but the
documented scale. `CASE WHEN … THEN '2 days' ELSE span END * 2` and `array_append('{1,2}', 3)` are still refused.
