# f14: text was loaded into `bytea` by rules of its own

**How it showed.** Escapes and spaces in CSV, and `\x00ff` in a Parquet string, gave other bytes than `CAST`.

**Cause.** The CSV decoder had its own parser, and the cast of files relabelled text as bytes.

**Fix.** Both use the cast.

**Test.** `test_f14_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Hexadecimal with a space, escapes, `bytea[]` in CSV and a dictionary in Parquet were read as `CAST`
reads them.
