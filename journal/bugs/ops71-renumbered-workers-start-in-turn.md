# ops71: renumbered workers that start in turn lose their quorum (open)

**Found by** an independent test of the attempt at [ops67](ops67-renumbered-workers-lose-their-quorum.md).

**How it shows.** As ops67, but the second worker starts once the first has joined. Nothing is lost, and `ACCEPT CATALOG` ends it.

**Cause,** as read. The first disk is listed under its new name at once, so the catalog forgets its old one.

**Why it stays.** That attempt failed here too, and was taken out. The fix that ops67 describes would cover both.

**Test.** `test_ops71_…` in `tests/bugs/test_renamed_workers.py`, expected to fail.

**Since mended,** by [ids in place of names](../identity.md). The test passes.
