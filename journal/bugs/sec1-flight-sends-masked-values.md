# sec1: Flight SQL sends the values that a view masks

**How it showed.** A view had `CASE WHEN is_open THEN pay END`. Its reader's Arrow buffers held every masked pay, marked as NULL.

**Found by** an independent test of rights and hiding views.

**Cause.** `CASE`, `nullif` and arithmetic with a NULL clear a slot's validity bit and leave its content. Pages were encoded as they were.

**Fix.** Each page is [blanked](../beneath-nulls.md) at every depth before it is encoded. That also clears the bits that follow a slice of booleans, which belong to rows that a
view's `LIMIT` cut off. Nested values are blanked before a `numeric` is converted too, since that can fail.

**Cost.** One more copy of each column of an answer that has a NULL.

**Tests.** `test_sec1_…` in `tests/test_non_interference.py` compares the buffers of 17 types in two databases. `runtime/src/nulls.rs` compares encoded bytes for every nesting two deep.

**Second try.** An independent test of 862 masked expressions and about 900 Flight buffers found no leak. A struct with a field of no type could no longer be read, which is mended.
