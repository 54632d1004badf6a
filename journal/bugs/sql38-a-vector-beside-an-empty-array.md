# sql38: a vector beside an empty array

**Found by** an independent test of the last fix of [q141](q141-the-catalog-showed-no-keys.md), which had made the first case.

**How it showed.** A subscript of `indkey::int2[]` was refused after `UNION ALL SELECT NULL::int2[]`, or `'{}'`.

**Cause.** A union took any list without a mark for one that counts from 1.

**Fix.** It passes over a constant without items, as `CASE` does. **Cost.** None.

**The rest.** The vector counted from 1, in silence, beside other rows of `VALUES`, and in `'{}' || indkey::int2[]`. And `'{7}' || indkey::int2[]` counted from 0.
`VALUES` dropped a mark that its cells did not all have, and `||` took that of its first typed list, even of an empty one.

**Fix.** A column of `VALUES` is marked as a choice is. `||` takes the mark of its first operand that may have items.

**Cost.** If that operand is a plain array that is not written out, the bounds depend on whether it is empty in that row, and no value here carries bounds.
So a subscript of `column || indkey::int2[]` is refused with 0A000, though it was right where the column had items.

**The last case.** `indkey::int2[] || other` counted from 0 also where the vector was NULL or emptied. Each row is now checked, and such a row is refused with 0A000.

**Tests.** `test_sql38_…` in `tests/clients/test_key_queries.py`. Nobody but its fixer has tried to break it.
