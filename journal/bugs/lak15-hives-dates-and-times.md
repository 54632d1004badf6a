# lak15: Hive's timestamps moved by its zone's offset, and its early dates by days

**Found by.** A lead of the independent test of files, tried with the Parquet writer of Hive 4.0.1 and its defaults, in three zones.

**How it showed.** Hive in Berlin stores `2026-07-01 12:00` as 10:00, which was read as the `timestamp` 10:00. In every zone, `1500-06-01` was read as `1500-06-11`,
and `0001-01-01` as a day of 1 BC.

**Cause.** Hive writes in the legacy calendar and moves local times to UTC. It says so in the notes `writer.date.proleptic` and `writer.time.zone`. Only Spark's notes were read.

**Fix.** `Calendar::of_hive` reads them, and the scan undoes both steps. The column stays a `timestamp`, so tables that exist still fit. To make it a `timestamptz`, as for Spark,
would show the inserted time only to a session in the writer's zone. Nine times from year 1 to 9999 came back from each of the three real files.
An unknown zone is 0A000, and so is a time before 1900 after Hive's legacy conversion.

**Cost.** A look-up of the offset for each such value. Tables over such files give other times than before.

**Left.** A file without the notes says nothing of its zone. Files of Trino that have the note are moved back too, and none was tried.

**Test.** `test_lak15_…` in `tests/lake/test_writers.py`.

**Second try.** It held in eight zones, on imitated files.
