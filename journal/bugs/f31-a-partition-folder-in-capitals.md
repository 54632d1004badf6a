# f31: a partition folder in capitals gives NULL (open)

**How it showed.** A table has the column `day`. A file without it comes later under `DAY=2/`, and its rows have NULL
there. This is what f5 left.

**Cause.** A folder gives its value only to the column that it names, and `DAY` is not taken to name `day`.

**Tests.** `test_f31_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
