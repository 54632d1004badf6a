# q132: grouping sets take a `timestamp` and its cast to `timestamp(6)` for one key (open)

**How it shows.** `GROUP BY GROUPING SETS ((at), (at::timestamp(6)))` shows the value twice in each row. PostgreSQL has two keys, and so a NULL
in each row. The reverse holds for a `name[]` and its cast to `name[]`, as a tester found: `operand_of` does not know the steps of that cast.

**Found by** the fixer of [q114](q114-a-cast-to-text-or-numeric-is-another-key.md), of which it is the rest.

**Cause.** q114 reads a value's modifiers from its field and its casts. `timestamp(6)` and `timestamp` are one type of Arrow's, and nothing marks either.
By reading, the same holds for the precision of a stored `time(p)`, which only the table's layout has.

**Tried.** Nothing beyond q114. To mark only the cast would part the keys where the column is a `timestamp(6)` itself. So stored columns need a mark too, and
those that exist have none.

**Test.** `test_q132_…` in `tests/bugs/test_statements.py`, expected to fail.
