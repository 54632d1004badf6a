# ops55: 55000 after all workers were renamed and one disk emptied (the refusal is right)

**Found by** an independent test of the operator's tools, as a lead.

**How it shows.** The coordinator restarts, and waits for the emptied worker's old name. `ACCEPT CATALOG`, or an empty worker under that name, ends it, and nothing is lost.

**Why it stays.** The docs promise that a renamed disk counts only once the whole set has answered, and a worker with a new name and a new disk is a stranger.
To count a renamed disk like one that was merely away would end the wait. But another disk may have had its name since, and have confirmed a commit with the replica that is unheard.
The test builds that: the coordinator sees two renamed disks and an empty one, has its own folder intact, and lacks a confirmed view.

The same random histories showed two refusals that were wrong: [ops54](ops54-a-recovery-refuses-renamed-workers.md) and [ops56](ops56-replicas-keep-old-names.md).

**Test.** `test_ops55_…` in `tests/bugs/test_renamed_workers.py`. It also passes on the program before, as nothing was changed.
