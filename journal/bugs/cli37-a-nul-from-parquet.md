# cli37: `psql` prints a text from Parquet only up to its NUL

**Found by** an independent test of the SQL.

**How it shows.** A text with a NUL is stored from a Parquet file or from `U&'LHR\0000lost'`. It is kept and sent whole, but `psql` prints `LHR`.

**Cause.** Text from Parquet is not searched, and the tokenizer takes that escape.

**Open.** Not tried. To refuse such a file would refuse tables that Flight SQL reads rightly today, and the constant is the only way to name a NUL in order to remove it.
The fix to try is 22021 where the PostgreSQL port encodes a text. That is a hot path, and there was no time to measure it.

**Test.** `test_cli37_…` in `tests/bugs/test_kept_values.py`, which is expected to fail.
