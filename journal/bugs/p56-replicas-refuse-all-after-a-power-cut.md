# p56: after a loss of power, the catalog's replicas can refuse every change

**How it shows.** All nodes are back and active, and queries are answered. Every change waits 45 s and fails with 08007, whose list of workers
that are "away or failing" is empty. No file is deleted, and nothing is logged. No confirmed change is lost, and no answer is wrong.

**Found by** the independent check: `power_shared` with seed 48109 at `03c774c5`, after the twelfth loss of all power. It came in with [the quorum](../catalog-quorum.md).

**Cause.** A disk syncs its replica at each commit, but not the file with the last commit's id. A loss of power puts that file back, maybe to an earlier epoch.
`Folder::extend_replica` takes a record only if its sender shows that it has that commit. But the disk reports only the later of that id and its replica's head,
so the sender never names the earlier one, and each record is refused without an error. `Remember` would mend the file, but a disk is told only of a commit that a quorum has.

**Fix.** An id that the replica's head has passed is not asked for. The replica took its head only from a sender who had that id, and it checks each record
against its head. Syncing the file at each commit would also do, at the cost of a second sync.

**A wrong first test** wrote the old file back whole, and passed. Such a disk looks put back, so it is told the last commit again before any new one.

**Test.** `test_p56_changes_go_on_after_the_disks_lose_their_last_commit_id` in `tests/bugs/test_power.py`. It passes on the program from before the quorum.
