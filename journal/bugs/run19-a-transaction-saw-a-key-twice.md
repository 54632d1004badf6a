# run19: a limit by a key that a transaction saw twice doubled and lost rows

**Found by** an independent test of load and faults, as a lead from reading, and then reproduced on a cluster.

**How it showed.** A transaction inserted 50,000 keys, and another committed the same ones. The first then read a long answer that rested on `ORDER BY id LIMIT n`, while the workers restarted.
Of a million rows, 15,541 came twice and as many never. Such a transaction cannot commit those keys, but its client has the answer.

**Cause.** An order by a key counted as total, so the limit's rows got no second copy and were chosen again. But a transaction's keys are checked against later commits only at its own. Until then it can see a key twice.

**Fix.** Once a table is pinned, the coordinator asks what a commit asks: whether others have added rows since the transaction's check. If so, no key of that table makes an order total or a join's side unique.

**Not chosen.** To hide the keys from the binder too. A `GROUP BY` of the key would then fail whenever another wrote. It groups by the other columns as well, so it needs no uniqueness.

**Test.** `test_run19_…` in `tests/bugs/test_long_answers.py`. At first it failed about one run in ten, by its own mistake.
If a copy outlived the restarts, the answer was whole and right, and the connection's end then sent `COMMIT`, which rightly fails on the keys. It now rolls back.

**Cost.** In such a transaction, such a limit's rows are copied to a second worker, and the loss of both copies is 40001. Not timed.

**Second try.** None yet.
