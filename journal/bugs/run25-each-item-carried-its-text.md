# run25: without a table, splitting a text took the square of its size

**Found by** an independent test of the fix of [run22](run22-each-item-carried-its-list.md).

**How it showed.** `unnest(string_to_array(s, ','))` of a constant text of 60 kB failed with 53200.

**Cause.** That fix emptied only the lists that nothing reads. The text was still repeated for each item.

**Fix.** Such texts become NULL too. **Cost.** None.

**Test.** `test_run25_…` in `tests/bugs/test_long_series.py`. Nobody but its fixer has tried to break it.
