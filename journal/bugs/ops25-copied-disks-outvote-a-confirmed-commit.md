# ops25: disks from copies outvoted the only one with a confirmed commit

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** The catalog and two of three workers were put back from copies, and made a commit. The third returned with its disk, whose replica was overwritten and whose file was deleted.

**Cause.** [L28](L28-an-unconfirmed-commit-stops-the-cluster.md) assumes that a replica follows one history. One that is put back follows two.

**Fix.** A proof that needs such disks is recorded like an administrator's word, so the catalog outvotes no history that had parted by then. And the files of outvoted commits are set aside.

**What is left.** Snapshots of most replicas and of the database, beside a coordinator whose own record is intact and has missed the commit, leave no trace. The files are then still set aside.

**Cost.** After such a start, an unconfirmed commit that returns needs `ACCEPT CATALOG` again.

**Tests.** `test_ops25_…` in `tests/bugs/test_histories.py`, and `ops25_…` in `crates/replication/src/proof.rs`.
