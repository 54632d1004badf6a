# led9: `a ~ b || c` was `a ~ (b || c)`

**Found by** an independent test of earlier testers' leads.

**How it showed.** `'ab' ~ 'a' || 'b'` was true, and is a text in PostgreSQL. `a @> b IS NULL` was refused. While mending it, `NOT EXISTS (…) IS NULL` turned out to be wrong too.

**Cause.** The tree was parsed with the library's precedence and then rotated by a second table, which ranked `~` wrongly and knew no postfix operator. Operators of JSON were spelled as two `||` for the same reason.

**Fix.** The parser is given PostgreSQL's ranks (`parse/precedence.rs`). The rotation and that spelling are gone.

**Cost.** `WHERE a ~ '^' || b` is now refused, as in PostgreSQL, and needs brackets. [Stored views are upgraded.](../rereading-stored-views.md)

**Tests.** `test_led9_…` in `tests/bugs/test_rewrites.py`, and `tests/fuzz/groupings.py`.
