# g28: a column that had only held NULLs hid the values of a new file

**How it showed.** pandas gives a column of `None` no type. After a new file had given it values, `WHERE coalesce(delay, 0) > 0` still found no row, until another query had listed the table.

**Found by** a tester of the clients and connectors.

**Cause.** The optimizer folded the condition by the type that was known, and dropped the scan. Only a scan lists files, and so finds new types.

**Fix.** After planning, a table whose growth would matter is listed if no scan has listed it, or if the query names a column without a type.

**Test.** `test_g28_…` in `tests/bugs/test_files.py`.

**Cost.** `SELECT * … WHERE false` lists the files of a table without declared columns, as `LIMIT 0` does. A query that names a column without a type lists all partitions.

**Second try.** A tester found that the folded condition could still rule out the new file's partition. That is mended, and tested.
