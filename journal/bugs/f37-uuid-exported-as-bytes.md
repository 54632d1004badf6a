# f37: a `uuid` was exported to Parquet as plain bytes

**How it showed.** DuckDB read a `BLOB`. And a file's UUIDs could not be declared as `TEXT`, though `CAST` takes them.

**Cause.** The library writes the logical type only for Arrow's extension type. Declared types were checked against Arrow's casts.

**Fix.** An export marks such columns, at any depth. SQL's casts of a UUID to text and of a duration to a time are allowed.

**Test.** `test_f37_…` in `tests/bugs/test_files.py`. `tests/fuzz/exports.py` found the first.

**Cost.** Format: the logical type `UUID`.

**Second try.** DuckDB read UUIDs inside an array, a struct and a map that workers had written.
