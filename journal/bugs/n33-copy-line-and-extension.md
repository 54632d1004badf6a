# n33: `COPY` names no line for a bad date, and an extension did not tell the format

**How it shows.** `15/03/2026` into a `date` gives only the value. `COPY` from `a.tsv` gave 0A000.

**Found by** a review of other systems' bug reports.

**Fixed.** `.tsv` now means CSV with tabs, in both directions.

**Open.** The reader of CSV knows the lines, but leaves dates and times as text (`as_written` in `tables/load.rs`), since only the session's cast reads them rightly.
By then the line is forgotten. No fix was built. The reader would have to be given that cast, with the session's time zone. `CREATE EXTERNAL TABLE` still needs `STORED AS`.

**Tests.** `test_n33_…` in `tests/bugs/test_harmless_input.py`. The one of the date is expected to fail.
