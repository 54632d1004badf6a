# p47: a catalog that was accepted without its witnesses was refused again

**How it showed.** Most disks were lost, and `ACCEPT CATALOG` let the cluster go on. At its next start the coordinator waited 45 s for
the same disks, and gave 55000. Where all disks had been replaced, a second coordinator still refused right after the acceptance.

**Found by** a developer, while going over the fix of p26.

**Cause.** An acceptance changed only what one process believed. The catalog went on listing the lost disks, for their files' sake,
and listed the new ones only in a later round.

**Fix.** An acceptance lists the disks that have spoken, in its own transaction. Any other is not waited for until it has joined again.
A coordinator reads the catalog again before it counts witnesses, and opens a new epoch if its own was closed meanwhile.

**Tests.** `test_p47_…` in `tests/bugs/test_recovery.py`. **Cost.** None.

**Second try.** It holds across restarts, and a worker that comes back is a witness again. But `RECOVER CATALOG` marked every disk as changed, and so waited again for those that had been given up, and failed. It now leaves them as they are.

**Another try,** by a tester. Disks that an acceptance had given up came back, and alone saw a commit. A recovery without them was refused, from a backup of before the acceptance and from one of after it, and with them it brought back every commit.
