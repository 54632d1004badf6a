# rec26: a node whose folder lacked its hidden mark refused to start

**How it showed.** A worker's disk was emptied under it, or its folder was moved without hidden files. At its next start it called its own `stamp` not its to delete.

**Found by** an independent check of clients' records under faults.

**Cause.** Without a mark, a note was known by being ids of at most 64 bytes. The checksum of sto4 made the stamp longer. And a running worker made only `tables` again.

**Fix.** A note may fill a sector. A worker that finds its folder emptied makes its mark, `outputs` and `spills` again too.

**Cost.** None.

**Tests.** `test_rec26_…` in `tests/bugs/test_moved_folders.py`.
