# x13: SQL read the nodes' key, and overwrote stored files (also s12)

**How it showed.** With the default flags, an external table over `certificates/tls.key` showed the key, and
`COPY … TO` the name of a stored file destroyed the table.

**Cause.** The allowed paths left nothing out, and the default one contains the cluster's folder.

**Fix.** `operators/src/storage/own_files.rs` judges every local path, on coordinators and on workers. A node
marks its folder with an empty file, so other nodes know it too. The catalog, keys, password file and
configuration are reserved by the process that is given them, and are also known by inode, for hard links. A
table's folder is listed without them. If an allowed path lies inside a node's folder, only the node's own
names there are kept out.

**Test.** `test_x13_…` in `tests/bugs/test_security.py` and `test_catalog.py`, and `test_s12_…`.

**Cost.** A few more `stat` calls for each external file that is opened. Each node's folder has a new empty
file, `.pivotwell-worker` or `.pivotwell-coordinator`.

**Second try.** Reads and exports by `file://`, `/proc/…/root`, doubled slashes, the lock files, the authority's key and folders
named like the catalog's files were all refused with 42501.
