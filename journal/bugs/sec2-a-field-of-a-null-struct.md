# sec2: a field of a NULL struct has a value

**How it showed.** `(place).zip` of the rows NULL, 7, NULL, 8 was 7, 7, 0, 8, if the field was required in its Parquet file. Through a view, that gave values of hidden rows, and every field of a masked struct.

**Found by** an independent test of rights and hiding views.

**Cause.** DataFusion's `get_field` returns the child array without its parent's NULLs, and Parquet's reader fills those slots with other rows' values.

**Fix.** [Operands are blanked](../beneath-nulls.md) where expressions are bound, on workers and in queries of no table. A scan gives a struct's NULLs to its fields before it casts them.

**Cost.** For a field, one pass over the validity bits of the struct's fields. Other functions copy an operand that has a NULL.

**Tests.** `test_sec2_…` in `tests/bugs/test_hidden_values.py` and `tests/lake/test_iceberg.py`, and `test_no_function_reads_a_masked_value`.

**Second try.** An independent test of 862 masked expressions and about 900 Flight buffers found no leak. A struct with a field of no type could no longer be read, which is mended.
