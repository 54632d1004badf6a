# f41: `COPY … FROM` a Parquet file converted times in UTC, whatever the session's zone

**How it showed.** In New York, a timestamp without a zone went into a `timestamptz` column four hours early, and an instant
went into a `date` column with UTC's day. `INSERT … SELECT` and CSV stored other values.

**Found by** a tester of the clients and connectors.

**Cause.** The scan converted to the column's type, and a scan knows no zone.

**Fix.** Wherever the zone matters, the scan keeps the files' own type, and the insertion converts as any `INSERT` does.

**Tests.** `test_f41_…` in `tests/bugs/test_files.py`.

**Cost.** Outside UTC, a load reads every footer first, and files of which only some have a zone in a column are refused, unless it goes into a `timestamptz`.

**Second try.** A tester compared 75 pairs of types with a cast. UTC was still used between text and arrays, and for a file outside the sample of 4,096. Both are mended, and tested.
