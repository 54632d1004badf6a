# q83: two equal keys of grouping sets were taken for one

**How it showed.** In `SELECT id + a, id + a … GROUP BY GROUPING SETS ((id + a, 2), (2))` PostgreSQL takes the key that is written
out for the first item, and shows that as NULL in the second set. We showed its value. PostgreSQL also takes `a + id::int` for
`a + id`, and we did not. The fuzzer of statements found these.

**Cause.** `tell_keys_apart` in `bind/select.rs` parted equal items only if positions or aliases named both.

**Fix.** A key that is written out names the first item that equals it. A `SELECT` with grouping sets drops each cast to a type
that its operand has anyway. The fuzzer draws equal keys again.

**Test.** `test_q83_…` in `tests/bugs/test_statements.py`.

**Cost.** In such a `SELECT`, the operand of each cast is typed once more.
