# p36: a worker that was emptied with `rm -r DIR/*` stopped the next cluster that it joined

**How it showed.** In a second try at p16. The catalog and all visible files of the nodes were deleted, for a fresh start.
Every statement then gave 55000: "worker-0 has seen a commit that the catalog lacks". Also, where `--allow-path` named a
worker's own folder, `COPY … TO` could write over its archive.

**Cause.** The archive is a hidden file, which the shell's `*` spares, and its last commit counts as the disk's. Only the
worker itself knew its name.

**Fix.** A worker whose folder has neither a cluster's id nor a disk's deletes the archive. The archive is among the names
that every node knows for a worker's.

**Tests.** `test_p36_…` in `tests/bugs/test_recovery.py`. **Cost.** None.
