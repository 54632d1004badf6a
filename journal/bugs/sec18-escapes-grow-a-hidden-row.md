# sec18: 53200 told of a hidden row that escapes had grown

**Found by** an independent test of the fix of [sec16](sec16-other-ways-to-grow.md).

**How it showed.** With a hidden text of 600 kB, `pay > 73518` gave 53200 and `pay > 73519` no rows. The view had five layers of `quote_literal`, `format('%L')` or `regexp_replace` of an empty match, or a few of an array as text.

**Cause.** Each function and cast that `barrier/growth.rs` did not know was taken to keep a value's size.

**Fix.** It now lists those that do. Any other counts as fourfold, and without a bound if it makes a list of something else. So a new function is safe until someone lists it.

**Cost.** More views are computed whole: those that drop rows after two such steps on one column, after one beside the column itself, or after splitting a text.

**Test.** `test_sec18_…` in `tests/bugs/test_hidden_values.py`. Nobody but its fixer has tried to break it yet.
