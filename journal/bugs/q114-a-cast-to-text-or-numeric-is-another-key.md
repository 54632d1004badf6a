# q114: grouping sets took a `text` or `numeric` and its cast to that type for two keys

**How it showed.** `SELECT x, x::text … GROUP BY GROUPING SETS ((x), (x::text))` of a text had a NULL in each row, where
PostgreSQL shows the value twice. So it was with a `numeric`, a `boolean`, an array and every other type but a few.

**Found by** a reading of `docs/dialect.md`, which admitted what the fix of [q83](q83-equal-keys-of-grouping-sets.md) had left.

**Cause.** That fix compared Arrow's types, which say too little of a text and too much of a computed decimal. So it left both out.

**Fix.** `typing/idle_casts.rs` has PostgreSQL's rule: a cast is dropped if it has the type of its operand, and the same modifiers.
A length or a scale is stated only by a table or a cast, and outlasts a choice only if all of its values agree.

**Tried.** The first form took the inner step of `::"char"` for a cast of its own, and dropped it. A comparison with PostgreSQL of 478 pairs of
a value and a type found that. Two of them still differ: `timestamp(6)` is the very type `timestamp` here, so that cast is dropped too (q132).

**Test.** `test_q114_…` in `tests/bugs/test_statements.py`.

**Cost.** In a `SELECT` with grouping sets, a cast is typed once more, as its operand was.

**Second try.** With some 1,300 pairs of a value and a cast, a tester found that `+price` passed for a copy, and a stored `varchar[]` for a `text[]`. Both are mended.
A `name[]` and its own cast were still two keys: q132 mends that.
