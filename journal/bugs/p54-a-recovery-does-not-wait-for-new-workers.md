# p54: `RECOVER CATALOG` can be refused just after the first workers have joined

**How it shows.** A backup from before any worker had joined is restored. Right after the workers are listed, the recovery fails with 55000,
"too few workers have joined". Its hint says to try again. It was seen once, under load.

**Found by** a run of the whole suite.

**Cause.** It was first put down to a recovery that did not wait for workers which had yet to give their inventory. A test of that passed. In fact the last change had been
confirmed while the first workers were still joining, and so was on no disk. The refusal was right, and the confirmation was not.

**Fix.** Once a worker has joined, a change waits until it is a replica. See [the quorum](../catalog-quorum.md).

**Tests.** `test_a_change_waits_for_the_first_worker_once_it_has_joined` in `tests/test_catalog_quorum.py`, which gave the same error before. The first case of
`test_p48_a_restored_catalog_waits_for_the_workers` is no longer excused.

**Second try.** `RECOVER` was run as soon as the workers had joined, on one, two, three, four and seven workers. It was refused only where a replica that it needed was lost.
