# s44: a change made while only one zone answers is lost with that zone and the catalog

**How it shows.** Five workers in two zones. Those of one are paused, and a view is replaced. That is confirmed once they are taken for silent. The
other zone is then lost with the coordinator and the catalog, before the first is back. `RECOVER CATALOG` succeeds, and the view is the earlier one.

**Found by** a tester of the operator's tools. It is what the fix of [s38](s38-all-archives-of-a-commit-in-one-zone.md) left of that tester's first
script.

**Cause.** A commit waits for archives in two zones only if two serve. Otherwise it is confirmed in one, as a file's copies then share a zone.

**Tried.** The fix of s38 mended zones that are slow, and not those that are silent. To refuse the change was first decided against, since it stops all changes in a
cluster of two zones whenever one is out. But the bug needed no zones: with all workers killed, a `REVOKE` was confirmed and then lost.

**Fix.** The first rule of [the quorum](../catalog-quorum.md), which also has the cost.

**Tests.** `test_s44_…` in `tests/bugs/test_remainders.py`, and `tests/test_catalog_quorum.py`.

**Second try.** Four clients inserted and made views through two coordinators, while nodes were killed, emptied, drained and paused: nine faults each on three,
four and seven workers. Then the catalog, the coordinators' folders and one worker were lost. `RECOVER` from the first backup gave back all 1,704 confirmed changes, each once.
The procedures for one and two workers, a lost zone and a lock-out worked as written.

Two things broke. A disk vouched for whichever name its worker had, so with shuffled names `RECOVER` succeeded without a confirmed change. And `pivotwell cluster`
with half of its earlier `--workers` refused every change. [Both are fixed](../catalog-quorum.md). Tests of these that were written apart from the fixes pass.

The simulation's assumption about `ACCEPT CATALOG` is a real limit. One worker of three went on and confirmed a change. With an earlier backup and only the other two,
`RECOVER` succeeded and gave the old view. No node that was running knew better. When the third joined, statements were refused, and `RECOVER` brought the change back.
