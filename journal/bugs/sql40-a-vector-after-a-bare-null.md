# sql40: a vector after a bare NULL in a union

**Found by** an independent test of the fix of [sql38](sql38-a-vector-beside-an-empty-array.md).

**How it showed.** After `SELECT NULL UNION ALL`, `indkey::int2[]` counted from 1, in silence. After two sides of `NULL::int2[]` its subscript was refused, which q141's last fix had caused.

**Cause.** A union is bound with the types of its left side, and only a list can bear the mark of a vector. And only a `SELECT` was known to have no items, not a union of such.

**Fix.** A bare NULL before a vector gets its type and mark, and a union of empty sides is empty. **Cost.** None.

**The rest.** If a plain array followed the NULL, or the first side was a quoted array, the vector still counted from 1. Such a side now takes the type of its first list, so a subscript is refused as it is beside any plain array.

**Tests.** `test_sql40_…` in `tests/clients/test_key_queries.py`. Nobody but its fixer has tried to break it.
