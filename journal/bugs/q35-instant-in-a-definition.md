# q35: an instant in a view or a `DEFAULT` depended on the session

**How it showed.** `timestamptz '2025-01-01'` was another instant in each zone.

**Cause.** Definitions are text, and were read in the zone of whoever used them.

**Fix.** The author's zone is kept with the definition. Its quoted constants are marked with it, and those that typing
finds to be instants get its offset.

**Test.** `test_q35_…` in `tests/bugs/test_sql.py`.

**Cost.** A table's layout in the catalog has one more part at its end. Older layouts are read without it. A view's
schema has the zone among its metadata. Definitions of earlier versions have no zone, and are read as before.

**Second try.** Instants in comparisons, `coalesce`, arrays, a view of a view and a default were read in another zone
than they were written in, and held.
Series, set operations, `VALUES`, `lag` and `date_bin` held too. An array as a default and a constant before `IN (SELECT …)`
did not: q75.
