# s38: a commit was confirmed while all of its archives were in one zone

**How it showed.** Five workers in two zones, the farther 25 ms away. The near zone was lost with the coordinator and the catalog.
`RECOVER CATALOG` succeeded, and the last confirmed views were missing. With inserts it failed, since a witness was ahead of every archive left.

**Found by** a tester of the operator's tools.

**Cause.** A commit waited for any three of five archives, and for most disks as witnesses. The near zone answers first, and was enough for both.

**Fix.** It also waits for archives in two zones, if two serve, and an archive that fails is replaced from a zone that has none. Among the witnesses
must be half of the disks that the loss of any one zone would leave.

**Test.** `test_s38_…` in `tests/bugs/test_recovery.py`.

**Cost.** With zones, a commit takes two round trips to another zone. If all other zones stall, it waits until their workers are taken for silent,
or for some 40 s if it is only their disks that hang.

**Left.** After that it is confirmed in the one zone that serves, as a file's copies then share a zone. Should that zone be lost with the catalog before another is back,
the change is gone. The tester's first script does just this, since it keeps the far zone paused until the commits have been confirmed, and so it still fails.
To refuse instead would stop all changes in a cluster of two zones whenever one is out.

**Second try.** Under four writers the other zones were paused, and then the large zone was lost with the coordinator and the catalog, nine times in
three layouts. No confirmed change was missing. A disk that hangs in the only worker of a zone holds up a commit for 41 s, until it counts as failed;
before the fix it took 0.1 s.

**Mended later:** [s44](s44-a-commit-confirmed-in-one-zone.md).
