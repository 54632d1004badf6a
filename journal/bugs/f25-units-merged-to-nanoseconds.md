# f25: files in microseconds and nanoseconds made a table that could not be read

**How it showed.** Every read of `9999-12-31` failed.

**Cause.** Units were merged to the finer, whatever the values.

**Fix.** `CREATE` fails with `42804` unless the coarser files' bounds show that they fit, and its hint is to
declare the columns. INT96 has no bounds, and is let through. A later file that does not fit still fails the
read, by name.

**Test.** `test_f25_…` in `tests/bugs/`.

**Cost.** Such a mix of files with no bounds must be declared.

**Second try.** Inside a list it is refused too. A late file that does not fit fails the read by name.
