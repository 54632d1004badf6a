# q132: grouping sets take a `timestamp` and its cast to `timestamp(6)` for one key

**How it shows.** `GROUP BY GROUPING SETS ((at), (at::timestamp(6)))` shows the value twice in each row. PostgreSQL has two keys, and so a NULL
in each row. The reverse held for a `name[]` and its cast to `name[]`, as a tester found: `operand_of` did not know the steps of that cast.

**Found by** the fixer of [q114](q114-a-cast-to-text-or-numeric-is-another-key.md), of which it is the rest.

**Cause.** q114 reads a value's modifiers from its field and its casts. `timestamp(6)` and `timestamp` are one type of Arrow's, and nothing marks either.
By reading, the same holds for the precision of a stored `time(p)`, which only the table's layout has.

**Fix, of `name[]` only.** `operand_of` looks through the step that cuts the items. Nobody but its fixer has tried to break that.

**Tried.** A build in which the cast to `timestamp(6)` states its precision. It mends the case above, and breaks one that is right today: a column
declared `timestamp(6)` and its cast to that type became two keys. So it was dropped. Stored columns need a mark too, and those that exist have none.
Such a mark was not tried.

**Test.** `test_q132_…` in `tests/bugs/test_statements.py`.

**Second try,** by a tester. Casts of `name[]` and `varchar[]` in grouping sets, `ROLLUP` and `CUBE` held. The shared column of `USING` and its side's column are still miscounted as keys where a `time(p)` meets another precision, or a plain `numeric` a declared one.

**Fix, of the rest.** With [one declared type](../declared-types.md), a stored column and a cast both state their precision. A column that an earlier version made counts as `timestamp`.
`test_q132_…` in `tests/bugs/test_declared_types.py` tries each pair of precisions of `timestamp`, `timestamptz` and `time`.

**Third try,** by another tester. It held for stored `timestamp(0)` and `timestamp(6)` columns beside their casts, in grouping sets and `ROLLUP`. A cast to `timestamptz(2)` is refused, as before.

**What is left has no fix.** In the catalogs that `0e7f972`, `2a11e0a` and `40717ff6` made for `tests/upgrades`, the stored schemas of `(n int, v timestamp)` and `(n int, v timestamp(6))` are the same bytes.
The two need different answers, so any rule is wrong for one. The column counts as `timestamp`, which is far more common and is what the catalog shows.
Making the table again with `v::timestamp(6)` states the precision. `test_q132_…` in `tests/upgrades/test_versions.py` show both.
