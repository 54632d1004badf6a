# o12: `array_agg(DISTINCT …)` ran out of memory on small groups

**How it showed.** Beside `avg`, 150,000 groups of four texts failed with 53200 on 192 MiB. So did `string_agg(DISTINCT
…)`.

**Cause.** As in o6, DataFusion's set takes many KiB for each group and does not report them.

**Fix.** With groups, the call becomes `distinct_items`, whose sets are counted.

**Test.** `test_o12_…` in `tests/bugs/test_operators.py`.

**Cost.** None.

**Second try.** Some fifty aggregates, with `DISTINCT` over eight types, gave the same over 250,000 groups on 192 MiB as on 6 GiB.
