# f3: a file replaced with the same size and mtime was read by its old footer

**How it showed.** After `cp -p`, `WHERE id = 8` missed a row that `SELECT *` showed.

**Cause.** A local file's identity was its path, size and mtime.

**Fix.** Its ctime and inode are now its `tag`, as an ETag is an object's, and so part of the key of every
cache. A worker checks the ctime when it opens the file, and when it has read it, unless the file has only
lost or gained a name.

**Test.** `test_f3_…` in `tests/bugs/`.

**Cost.** A `chmod` or a new hard link between the listing and a read fails that query with `58030`. Nodes can
no longer each have a copy of their own at one path.

**Second try.** CSV and Parquet files were replaced 20 times each with the same size and mtime: in place, by a
rename, by a hard link and by a symbolic one. Every query saw the new rows.
