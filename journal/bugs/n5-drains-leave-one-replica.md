# n5: workers that were stopped left the catalog on one disk

**Found by** an independent test of the limits that the docs admitted.

**How it showed.** Two of three workers got SIGTERM. A change was then confirmed on the third, and lost with its machine.

**Cause.** A drain shrank the set like a retirement, though a restart sends the same signal.

**Fix.** `ReplicaSet::wanted` keeps a draining member while the set would have fewer than two.

**Cost.** With one worker left, changes stop until the one that was stopped last returns, or until `RETIRE` or `ACCEPT CATALOG`. So they do while one of two workers restarts.

**Tests.** `test_n5_…` in `tests/bugs/test_histories.py`.
