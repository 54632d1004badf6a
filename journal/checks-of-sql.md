# Does SQL still answer wrongly in silence?

## The statements' fuzzer

`tests.fuzz.statements` drew seeds 7000001 to 7100000, on builds from just before and after `99a01c84`. Half are chains of joins and operators, and are also asked in PostgreSQL's bracketed spelling.

| Statements | Verdict |
|---|---|
| 85,928 | The same rows, names and types |
| 13,991 | Invalid in PostgreSQL |
| 0 | Other rows or columns |
| 71 | 54001, too complex. `366277be` refuses all but seed 7019820 too. Why that now has over 256 joins was not looked into. |
| 6 | Accepted where PostgreSQL refuses: `->>` of a text, which the dialect allows |
| 4 | Failed: [sql22](bugs/sql22-two-keys-of-one-name.md), and three sums that the fix of [q134](bugs/q134-the-zeros-that-a-client-gets.md) had broken. All four are answered now. |

Another build had the parser nest joins again (sql1), and gave `~` and `~~` the library's rank (led9). In the first 1,500 chains of those seeds, the fuzzer found other rows for 10 with a natural join,
first at 7000447, and for 7 with a `~`, first at 7000427.

## Orders under faults

`tests/test_implied_order_under_faults.py` has nine sources of 40,000 rows, five wrappers and four readers, on three workers of 192 MiB. Each query has forced pivots, and a worker is killed once it has stored rows
or has ended. Two of the readers have wide rows, which spill. Its rows must be those of the same query with an explicit order. The 36 cases of `scripts/test` passed ten times in a row. All 180, which run with `-m long`, passed once.

Writing it found [sql23](bugs/sql23-a-list-beside-each-item.md). Two of its first sources were changed because they were very slow, which is not mended:

- `FROM t, unnest(t.a)` below a subquery is a join on the whole array, as in [c49](bugs/c49-a-subquery-that-unnests.md).
- `unnest(ARRAY(SELECT generate_series(40000, 1, -1)))` below a subquery took over 10 s in a lightly optimised build. The cause is not known.

## Leads

The testers' leads gave sql19 to sql21. Still as they were: `length` of a `string_agg` is a `bigint`. `trim(LEADING FROM x)`, set operations in nested brackets as a value, and a computed NULL as a series' bound are refused.
