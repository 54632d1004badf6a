# q87: two texts of a `numeric` lack trailing zeros (open)

**Shows.** `1.5::numeric(38, 20)` prints as `1.5`, and so does `sum(DISTINCT v)` of a plain `numeric` that holds 1.50. The values are right.

**Cause.** That Arrow type also stands for a plain `numeric` in old files, exports and external tables. `DISTINCT` tells values apart by their
bytes, so it is given them without their zeros.

**Left to try.** Trimming where such a file is scanned, and nowhere else. For the sum, taking the greatest scale beside it.

**Test.** `test_q87_…` in `tests/test_plain_numerics.py`, expected to fail.
