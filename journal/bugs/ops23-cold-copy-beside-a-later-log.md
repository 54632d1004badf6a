# ops23: an old copy of the catalog, put back beside a later log, was proven current

**How it showed.** After a kill, an earlier `catalog.db` was copied back and `catalog.db-wal` was left. The cluster started, lacked a table and a row, and deleted their files.

**Found by** an independent test of the operator's tools.

**Cause.** SQLite applies a log to any file of its name. The mix had the newest commit ids, which is all that a proof looks at, and old tables.

**Fix.** Each commit that changes anything writes a random tag and the tag before it into the file's header. So a log names each state that it covers. Before SQLite
opens the pair, the tags of the log's valid, committed frames are read, and a file whose tag is none of them is refused. That also refuses an old log beside a newer file.
A checkpoint that is cut short leaves the header in one of those states, so a catalog opens after any kill or power cut. A log without tags, as an earlier version left it, is believed as before.

**Cost.** One more page in the log for each commit, and one reading of the log at a start. A pair of which an earlier version wrote both halves cannot be checked.

**Considered.** A number that is raised at each checkpoint: SQLite checkpoints by itself, in any of several processes, and a crash between the two steps would look like a foreign log.
A counter in place of a random tag: a copy that was run elsewhere would count through the same numbers. A digest of the manifests in each commit id: it would miss users and views.

**Tests.** `ops23_…` in `crates/catalog/src/database/log_chain.rs`, with torn logs and checkpoints, and `test_ops23_…` in `tests/bugs/test_foreign_logs.py`.
