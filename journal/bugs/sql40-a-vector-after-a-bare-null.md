# sql40: a vector after a bare NULL in a union (open if a plain array comes before it)

**Found by** an independent test of the fix of [sql38](sql38-a-vector-beside-an-empty-array.md).

**How it showed.** After `SELECT NULL UNION ALL`, `indkey::int2[]` counted from 1, in silence. After two sides of `NULL::int2[]` its subscript was refused, which q141's last fix had caused.

**Cause.** A union is bound with the types of its left side, and only a list can bear the mark of a vector. And only a `SELECT` was known to have no items, not a union of such.

**Fix.** A bare NULL before a vector gets its type and mark, and a union of empty sides is empty. **Cost.** None.

**Open.** If a plain array follows the NULL, or the first side is a quoted array, the binder does not know the column's type, and the vector still counts from 1.
That needs unions to be typed as they are bound, which changes every union and was not tried.

**Tests.** `test_sql40_…` in `tests/clients/test_key_queries.py`, of which one is expected to fail. Nobody but its fixer has tried to break it.
