# c49: a subquery that unnests an outer array takes the square of its length (open)

**How it shows.** `SELECT (SELECT sum(u) FROM unnest(a) u) FROM l` took 0.9 s for 10,000 items, 3 s for 20,000 and over 8 s for 40,000, in single runs
on a busy machine. `FROM l, unnest(a)` takes 0.02 s for 20,000.

**Found by** one of the testers or developers: the note of it does not say which. The developer who listed the open bugs confirmed it.

**Cause.** Not looked for. It is likely that of [c45](c45-unnest-of-a-long-list.md): each item carries its whole list, to be joined back on it.

**Tried.** The fix of c45 covers an item of `FROM` that no join follows. It had taken more at first, and then raised the errors of rows that a later
join drops. Nothing was tried for subqueries.

**Test.** `test_c49_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
