# f19: `timestamp(0)` was exported to Parquet as a plain integer

**How it showed.** DuckDB read a count of seconds.

**Cause.** Parquet has no seconds, and the library then writes no logical type.

**Fix.** An export widens them to milliseconds, at any depth.

**Test.** `test_f19_…` in `tests/bugs/`.

**Cost.** Format: such a column is in milliseconds.

**Second try.** `timestamp(0)`, `timestamptz(0)` and an array of the first went out to Parquet and back
unchanged.

**Third try.** A `uuid` was exported as plain bytes (f37).
