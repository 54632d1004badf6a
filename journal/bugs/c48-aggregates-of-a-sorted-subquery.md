# c48: `mode` and `array_agg` over a large sorted subquery could fail with 53200

**How it showed.** Over 100,000 integers that a subquery sorts by keys of 1.3 kB, both failed on 192 MiB.

**Found by** a tester of the budgets, in the second tries at [q124](q124-a-with-query-that-is-computed-once-lost-its-order.md) and
[q127](q127-a-condition-lost-the-order-of-a-subquery.md).

**Cause.** The aggregate collected the keys beside its values, to sort the list afterwards. So a result of 400 kB needed a row of 130 MB.

**Fix.** `mode` has dropped its order since a23. For one list of all rows, a window now ranks the rows by their keys, on disk if need be, and the list holds the ranks.
Ties have one rank, so they are broken as before.

**Cost.** A window's sort, for `array_agg` and `string_agg` in the order of a text without `GROUP BY`.

**Left.** With groups or a `FILTER`, beside a call that may see the order of the rows, or beside a key that can fail or is no text, integer or time, the keys must still fit the row. That is the limit of a23.

**Test.** `test_c48_…` in `tests/bugs/test_remainders.py`.

**Fix, of the rest.** Since [sql18](sql18-implied-keys-fill-an-aggregate.md) the aggregate sorts its keys on disk, with groups and filters too. The ranks and their window are gone.

**Second try.** It held in an independent test of these fixes.
