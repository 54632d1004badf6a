# f33, L22: Iceberg data that lies apart from its log is read with its deleted rows (open)

**How it showed.** An Iceberg table with `write.data.path` is overwritten. A Parquet table over that folder has both the
old row and the new.

**Cause.** A managed folder is known by a log in it or above it, and this one has none.

**Tests.** `test_f33_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
