# q134: where scales meet, the client gets other trailing zeros

**How it shows.** `unnest(ARRAY[k::numeric(5, 2), 1.5])` gives 1.50, where PostgreSQL has 1.5. The number is the same, and its cast to text is right.

**Found by** a tester of the fixes of memory, in a second try at c45. `docs/dialect.md` admitted it.

**Cause.** A column of decimals has one scale. [q34](q34-zeros-in-text.md) makes it a plain `numeric` only in a statement that prints or stores a number.

**Tried.** A build that does so in every statement. It gives the right zeros for the case above, and passes `test_statements.py` and `test_numerics.py`.
But a sum of `CASE … THEN i::numeric(12, 2) ELSE 0 END`
over 3 million rows took 1.8 s instead of 0.07 s (three runs each, in a lightly optimised build, which may overstate it). It changes the types in
ordinary reports, and there was no time to run the suites of memory, faults and timing on it. So it was not kept, though it is a fix: it is
`keeps_zeros = true` in `typing::resolve`. Doing so only for the values that reach the client was not tried.

**Test.** `test_q134_…` in `tests/bugs/test_statements.py`.

**Fix.** Only the outermost select list keeps each value's zeros, with the set operations, `VALUES` and derived tables that pass rows straight to it (`typing/shown.rs`).
A query of no table does so everywhere. Under `ORDER BY … LIMIT`, such an item is computed after the limit, from its operands. So aggregates, conditions and the rows that are only
sorted stay decimals, which a test checks in their plans. An Arrow column has one scale anyway, and a plain `numeric` would leave with 20 decimals. So Parquet keeps its types,
and so does Flight SQL unless the client takes `exact` numerics, as the shell does.

**Cost.** Each such value that reaches the client is computed as a plain `numeric`. So is each row under a `DISTINCT` or a set operation of such values, and under a `LIMIT` whose item
has a subquery or is unnested. Nothing was timed.

**Left,** in `docs/dialect.md`: a choice inside an aggregate, a window, a grouping key, `DISTINCT ON` or any other subquery has the longest scale.

**Second try,** by a tester. About 100 select lists, alone and under `DISTINCT`, `GROUP BY` and limits. No number was wrong. Zeros differed only in grouping keys, in a window, and in a limited subquery that is sorted again.
Nested choices are slower to plan: `greatest` of a `numeric`, nested 10, 20 and 40 deep, took 0.05, 0.26 and 1.6 s, and before 0.01, 0.04 and 0.17 s (one run each, on a busy machine). Nested `CASE` costs what it did.

**Since then,** the grouping keys of the outermost select list keep their zeros too. Such a key of several scales is grouped as a plain `numeric`, which is slower.

**Fix, of the rest.** The zeros are now kept wherever a value can reach the client, whatever lies between. `typing/shown.rs` follows the result's columns down the plan, and stops at what only
compares, counts or rounds. It goes by bare names, so that all copies of a `WITH` query get the same types.

| Option | Outcome |
|---|---|
| Plain `numeric`s in every statement | Tried above. It also slows conditions and keys, where no zero can show. |
| A column of scales beside every decimal | Not built. Each function and each node would need a rule. |
| Plain `numeric`s where they can show, and two parts in sums | **Chosen.** |

A sum or an average of choices is the usual case, and the one that was 25 times slower. It still adds up decimals, and takes the greatest scale beside them (`typing/scales.rs`), also through
derived tables, joins and unions. `price - coalesce(refund, 0)` has one scale whatever is chosen, and stays a decimal.

**Cost.** Such a sum has one more `max` of an integer. Any other aggregate, window, key or condition of a shown choice works on plain `numeric`s, as does a sum of `greatest`, or of a choice in a view that hides rows or
in a materialized query. Parquet and Arrow's decimals still have one scale for a column, which their formats demand.

**Test.** `test_q134_…` in `tests/bugs/test_kept_values.py` has 28 ways to the client. Those in `test_declared_types.py` check the plans.

The statements' fuzzer then found such a sum over a union failing on the coordinator, since its branches named the two parts differently. They now share the names.

**Second try,** by an independent test of this fix. The zeros held, and the fix had caused sql24.
