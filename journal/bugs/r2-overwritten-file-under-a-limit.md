# r2: a LIMIT mixed two versions of a file

**Showed.** A file was overwritten in place during a scan under a `LIMIT`. The answer had rows of both
versions, and rows of neither.

**Cause.** A scan checked its file only at the end of a row group or a piece. The limit dropped the scan
before that.

**Fix.** The file is checked before each batch is yielded. So no row leaves a scan unless the file was
unchanged after it had been read.

**Test.** `test_r2_…` in `tests/bugs/test_core.py`.

**Cost.** One `fstat` for each batch of a file in a folder.

**Second try.** Parquet and CSV under `LIMIT`, `OFFSET`, a join, two scans, top-N and `CREATE TABLE AS`, while the file was
overwritten in place, through a mapping, with its old time put back, truncated or replaced. Of 84 runs 80 ended in 58030, and four
had one version.
