# q45: an array of `bytea` took no NULL and no quoted item

**How it showed.** `ARRAY['a'::bytea, NULL]` was 42883.

**Cause.** DataFusion finds no common type for bytes and NULL, and asks before typing does.

**Fix.** Such items are cast to the type of the bytes beside them.

**Test.** `test_q45_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** NULLs and quoted items beside bytes, UUIDs, `jsonb`, booleans, intervals and times held, also nested.
`array_append` of a NULL to bytes is still 42883.
