# c32: a row of 512 B was called too large (open)

**How it showed.** Once, in the promise check at `386fe7c`: `calm` with seed 5519 on 192 MiB, and no fault. A `RIGHT JOIN` of a
table with itself on `repeat(pad, 16)`, with `pivot_chaos` 81564, ended in `53200 a row of 512 B is too large`. The limit is 4.8 MiB.

**Cause.** Not known.

**Test.** `test_c32_…` in `tests/bugs/test_admitted.py` repeats that run, among the long ones. It is expected to fail, and has not been run.

**Tried.** Nothing.
