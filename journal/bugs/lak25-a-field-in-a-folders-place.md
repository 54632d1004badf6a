# lak25: under `region=north`, a declared `region` was read from the field `Note`

**Found by.** An independent test of the fixes of files.

**How it showed.** A file with `Scan ID,Weight,Note` that was declared `(scan_id, weight, region)` gave `fragile` as its region.

**Cause.** Since lak18, all columns go by position if another one is renamed. That proves nothing about this one.

**Fix.** [The remainder of lak3](lak3-folder-over-values.md) holds the field against its folder, so a query of the column fails with 42809 unless both readings agree.
Refusing the `CREATE` was rejected, since it would break the tables of lak18, which are right.

**Test.** `test_lak25_…` in `tests/lake/test_csv.py`.

**Second try.** Words, numbers, dates and empty fields in the folder's place were refused. A field that could lie in the folder's period is read:
a date of the fifth under `day=5`, and any `timestamp` under a day, which may be another zone's.
