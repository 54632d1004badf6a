# ops21: `backup` replaced a good backup with one whose files were not kept

**How it showed.** A backup stalled while two later ones to the same name succeeded. It woke, replaced the newest, and exited with 0. Or the sync of the target's folder failed,
after the earlier backup had been replaced. Either restored to an incomplete table once a merge had passed.

**Found by** an independent test of the operator's tools.

**Cause.** Two later backups end the keeping of files for one that is still being made, and it never looked. And an error after the rename counted as no backup at all.

**Fix.** A backup checks its row before the rename, and again as it ends. A stall between the check and the rename is covered by the later backups, which remove its draft.
That also clears the drafts of backups that were killed. One that has been renamed counts, whatever fails after that.

**Cost.** None.

**Tests.** `test_ops21_…` in `tests/bugs/test_backups.py`.
