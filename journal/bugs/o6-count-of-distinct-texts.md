# o6: `count(DISTINCT text)` ran out of memory on small groups

**Showed.** Beside `avg` or under `ROLLUP`, 100,000 groups of ten short texts failed on 4 GiB. Also found as
a11.

**Cause.** DataFusion's set takes 33 KiB for each group and does not report it, so nothing spilled.

**Fix.** Where rows cannot be grouped by the text first, the call becomes `count_texts`, whose sets are as
large as their texts, and are counted.

**Tests.** `test_o6_many_small_groups_can_count_distinct_text` and
`test_a11_many_small_groups_do_not_exhaust_a_worker`.

**Second try.** Thirty calls on 150,000 small groups on 192 MiB. Counts of fifteen types held, and distinct lists did
not ([o12](o12-distinct-lists-of-small-groups.md)).
