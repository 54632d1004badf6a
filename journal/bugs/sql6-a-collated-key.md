# sql6: `ORDER BY name COLLATE "C"` sorted by an item of that name

**Found by** an independent test of an analyst's SQL.

**How it showed.** With `reverse(name) AS name` the rows came in the item's order, and not the column's. `3 OPERATOR(pg_catalog.*) 2 + 1` was 7 for 9.

**Cause.** Both spellings were deleted from the tokens, with what they say of names and precedence.

**Fix.** A collation leaves a node around a bare name. A named operator keeps a token before its symbol, which gives it [the rank of `||`](led9-the-rank-of-a-match.md).

**Cost.** None.

**Tests.** `test_sql6_…` in `tests/bugs/test_rewrites.py`.
