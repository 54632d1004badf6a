# rev4: a view's reader gets the values of a masked map

**How it showed.** `m['pay']` and `map_extract(m, 'pay')` of `CASE WHEN is_open THEN m END` gave every masked value.

**Found by** an independent review of the design.

**Cause.** That of [sec2](sec2-a-field-of-a-null-struct.md): these functions search a map's entries without a look at its NULLs.

**Fix.** That of sec2.

**Cost.** That of sec2.

**Tests.** `test_rev4_…` in `tests/bugs/test_hidden_values.py`.

**Second try.** An independent test of 862 masked expressions and about 900 Flight buffers found no leak. A struct with a field of no type could no longer be read, which is mended.
