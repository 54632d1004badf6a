# q138: four rare forms of valid SQL are refused, one of them with an internal error (open)

**How it shows.** `ROLLUP ((id + 1) * 2)` is 42601, and works in one more pair of parentheses. `"generate_series"(1, 3::bigint)`, in quotes, is 42883.
A `UNION ALL` of a table and `pg_views` is 0A000, though each half answers. With a `timestamp`, a `timestamptz` and a `timestamp(0)`,
`min((ARRAY[(ARRAY[t, z])[2], s::timestamptz(0)])[2]::timestamptz), max(t::timestamptz)` is XX000 in New York's zone.

**Found by** a tester of the catalog (the union), and a tester in the second tries at [q131](q131-a-table-function-in-capitals.md) and others (the
quotes and the array). Who first saw the `ROLLUP` is not recorded.

**Cause.** By the messages: the parser takes the first parenthesis for a list of keys, the quotes stay in the name, `pg_get_userbyid` cannot be sent
to workers, and one item's zone is `UTC` where the other's is `+00:00`.

**Tried.** Nothing. They came too late for a change to the code, and each is an explicit error.

**Test.** `test_q138_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
