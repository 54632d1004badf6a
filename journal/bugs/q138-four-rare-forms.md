# q138: four rare forms of valid SQL are refused, one of them with an internal error

**How it shows.** `ROLLUP ((id + 1) * 2)` is 42601, and works in one more pair of parentheses. `"generate_series"(1, 3::bigint)`, in quotes, is 42883.
A `UNION ALL` of a table and `pg_views` is 0A000, though each half answers. With a `timestamp`, a `timestamptz` and a `timestamp(0)`,
`min((ARRAY[(ARRAY[t, z])[2], s::timestamptz(0)])[2]::timestamptz), max(t::timestamptz)` is XX000 in New York's zone.

**Found by** a tester of the catalog (the union), and a tester in the second tries at [q131](q131-a-table-function-in-capitals.md) and others (the
quotes and the array). Who first saw the `ROLLUP` is not recorded.

**Cause.** By the messages: the parser takes the first parenthesis for a list of keys, the quotes stay in the name, `pg_get_userbyid` cannot be sent
to workers, and one item's zone is `UTC` where the other's is `+00:00`.

**Fix.**

- A key of grouping sets that goes on after its first brackets gets another pair, on the tokens.
- A table function's name loses its quotes.
- A call that only the coordinator knows is computed for each row of the catalog's table that it reads, and sent as a `CASE` (`lower/catalog_calls.rs`). One that reads two tables, or a user's, is still 0A000.
- Two casts to `UTC` and to `+00:00` were taken for one, since DataFusion's constants are equal whatever zone they name. The call now spells its type out.

**Cost.** That `CASE` has a branch for each different argument.

**Test.** `test_q138_…` in `tests/bugs/test_remainders.py`.

**Second try.** It held in an independent test of these fixes.
