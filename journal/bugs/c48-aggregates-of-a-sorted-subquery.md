# c48: `mode` and `array_agg` over a large sorted subquery can fail with 53200 (open)

**How it shows.** Over 100,000 integers that a subquery sorts by keys of 1.3 kB, both fail on 192 MiB. `mode` also fails over 3 million integers that
are sorted by themselves, and over wide values that it takes well without the `ORDER BY`.

**Found by** a tester of the budgets, in the second tries at [q124](q124-a-with-query-that-is-computed-once-lost-its-order.md) and
[q127](q127-a-condition-lost-the-order-of-a-subquery.md) (`array_agg`). Who first saw that of `mode` is not recorded.

**Cause.** Not looked for. It seems that the aggregate collects the keys with its values to keep their order, though `mode` needs none. Before q127,
`array_agg` of a volatile value answered, but in no order.

**Tried.** Nothing. The fix of q127 was kept, since a wrong order is worse than an explicit error.

**Test.** `test_c48_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
