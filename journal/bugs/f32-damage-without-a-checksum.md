# f32, L22: damage in a Parquet file without checksums changes rows (open)

**How it showed.** One bit is flipped in a plain page that has no checksum. 40 is read as 41, with no error.

**Cause.** The damaged page is a valid page of other values.

**Tests.** `test_f32_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried. The page has nothing to be checked against, and refusing such files would refuse what `pyarrow`
writes by default.
