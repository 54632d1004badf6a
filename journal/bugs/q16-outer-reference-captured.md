# q16: an outer reference was captured by a nearer table

**How it showed.** A `WITH` query's `t.a` read the `t` of the place where it was used.

**Cause.** Later passes find the column of an outer reference by its qualified name.

**Fix.** If a reference passes a table with a column of that name, [the binder](../binder.md) binds the statement again,
and gives each table a name with the depth of its query.

**Test.** `test_q16_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Three subqueries that reuse the name of an outer table, in `WITH`, `EXISTS` and a derived table, held.
