# ops25: disks from copies outvoted the only one with a confirmed commit

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** The catalog and two of three workers were put back from copies, and made a commit. The third returned with its disk, whose replica was overwritten and whose file was deleted.

**Cause.** [L28](L28-an-unconfirmed-commit-stops-the-cluster.md) assumes that a replica follows one history. One that is put back follows two.

**Fix.** A proof that needs such disks is recorded like an administrator's word, so the catalog outvotes no history that had parted by then. And the files of outvoted commits are set aside.

**The remainder.** Snapshots of most replicas and of the database, beside a coordinator whose own record is intact and has missed the commit, leave no trace
([n3](n3-a-snapshot-rolls-a-replica-back.md)). On real processes, the only replica with a confirmed insert was then overwritten. To count every such proof as doubtful would bring L28 back,
whose scene looks the same. So the vote stands, but destroys nothing: the worker first copies its replica to `set-aside/`, and if it cannot, it stays `ahead of the catalog`.
`docs/catalog.md` says how to recover from that copy, and the second `test_ops25_…` does so.

**Cost.** After such a start, an unconfirmed commit that returns needs `ACCEPT CATALOG` again. Each outvoted replica stays on its disk until it is deleted by hand.

**Tests.** `test_ops25_…` in `tests/bugs/test_histories.py`, and `ops25_…` in `crates/replication/src/proof.rs`.
