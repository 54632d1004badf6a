# q84: a guard inside a subquery read the wrong table

**How it showed.** `coalesce(a, (SELECT count(*) FROM u t JOIN LATERAL generate_series(1, t.b) …)) FROM t` was wrong, and the subquery
alone was right. The fuzzer of statements found it once in 50,000.

**Cause.** The guard `t.a IS NULL` is repeated around whatever the subquery computes from an outer row. The `LATERAL` item's own
reference was taken for such, and there `t` is the inner table.

**Fix.** `guards.rs` knows which tables lie to the left of a `LATERAL` item. A reference to those needs no guard, and a condition
that they would capture is not repeated there. To number the tables in the binder would not have reached a view or a `WITH` query.

**Test.** `test_q84_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Guards of `coalesce`, `CASE` and `AND` around `LATERAL` items whose alias hides an outer table were as in PostgreSQL.
