# run20: `mode()` of floats counted 0 and -0 apart

**Found by** a second reading of [run17](run17-the-zeros-of-a-float-tie.md)'s fix, which had made it, and by statements that a tester had written for that fix.

**How it showed.** The mode of `0, -0, 0, -0, 1, 1, 1` was 1.

**Cause.** That fix has a float's bits break ties in the keys by which a group is sorted. The same keys were used to find the runs of equal values.

**Fix.** The values are sorted by those keys, and compared as SQL compares them.

**Cost.** One more pass over a group's values.

**Test.** `test_run20_…` in `tests/bugs/test_equal_values.py`.
