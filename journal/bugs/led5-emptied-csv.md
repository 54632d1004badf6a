# led5: a CSV file that was cut to 0 bytes made its table smaller

**Found by.** An independent test of earlier testers' leads.

**How it showed.** The sum was 1 for 11, with no error.

**Cause.** A file of no bytes was passed over, though a header was expected.

**Fix.** Listings for tables and loads refuse it with 22P04. Spark and Hadoop leave empty parts, so those are read under a `_SUCCESS`, and so are
Databricks' parts and marks without the format's extension. A part of our own export that is newer than its `_SUCCESS` is refused. Other writers'
parts are not judged by their times, since copying a folder reorders those.

**Cost.** Other empty files must be removed, and `COPY` with `HEADER` refuses one that PostgreSQL would load as no rows. One look for `_SUCCESS` in each folder that has one.

**Test.** `test_led5_…` in `tests/lake/test_csv.py`.

**Second try.** It found lak21.
