# cli50: parameters and ingestion took different values

**Found by** the fuzzer of loading, in 18 of about 190,000 values.

**How it showed.** A `uuid` parameter was refused for a `char(n)` column, which took it by every other way. A list of durations with nanoseconds was ingested and cut, where a parameter was refused.

**Fix.** A `uuid` casts to `char(n)`. The check of an interval's precision looks into lists.

**Tests.** `test_cli50_…` in `tests/loading`.
