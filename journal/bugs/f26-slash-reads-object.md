# f26: a bucket location that ends in `/` read the object of that name

**How it showed.** A table on `scans.parquet/` read the object `scans.parquet`.

**Cause.** Parsing dropped the slash.

**Fix.** The place remembers it, and the catalog keeps it in the location.

**Test.** `test_f26_…` in `tests/bugs/`.

**Cost.** The location of a new table shows its slash. Older tables are read as before.

**Second try.** `s3a://`, `COPY … FROM`, and the object and the folder side by side each read what was named.
