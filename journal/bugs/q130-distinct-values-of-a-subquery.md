# q130: `array_agg(DISTINCT (SELECT …))` was unsorted, and could repeat a value

**How it showed.** The values came in the order of arrival, and those of a plain `numeric` had both 1.5 and 1.500. So did `string_agg`. With the subquery
inside an expression, the call was refused with 22000.

**Found by** a tester of the SQL fixes. Its fixer found that a volatile argument was left unsorted too.

**Cause.** The implied `ORDER BY` was added only for an argument that reads a column and is not volatile. Where it was added, its copy of the
subquery became a second join, so the key was no longer the argument.

**Fix.** Every argument that can vary gets the key. A key that is the argument shares its joins. The list is sorted after it is collected, so a volatile value is drawn once.

**Test.** `test_q130_…` in `tests/bugs/test_numerics.py`.

**Cost.** Those lists are now sorted.

**Second try.** 105 distinct lists of subqueries and draws, with filters, orders and rollups, had PostgreSQL's values and order, but for which of 1.5
and 1.500 is kept.
