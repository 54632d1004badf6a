# sql38: a vector beside an empty array (open for `VALUES` and `||`)

**Found by** an independent test of the last fix of [q141](q141-the-catalog-showed-no-keys.md), which had made the first case.

**How it showed.** A subscript of `indkey::int2[]` was refused after `UNION ALL SELECT NULL::int2[]`, or `'{}'`.

**Cause.** A union took any list without a mark for one that counts from 1.

**Fix.** It passes over a constant without items, as `CASE` does. **Cost.** None.

**Open.** The vector counts from 1 in a later row of `VALUES`, and in `'{}' || indkey::int2[]`. The bounds of the second depend on whether the first array is empty in that row, and no value here carries bounds. No fix of the first was tried.

**Tests.** `test_sql38_…` in `tests/clients/test_key_queries.py`, of which one is expected to fail. Nobody but its fixer has tried to break it.
