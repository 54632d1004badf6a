# p27, L7: a coordinator's pause of 10 s failed its PostgreSQL clients' queries

**Found by** the promise check.

**How it showed.** One of two coordinators was paused under an open cursor. After 10 s the other marked the query `failed`.
When the first woke, the next `FETCH` got 55006.

**Cause.** Nothing tells a paused coordinator from a dead one, and the other must end a dead one's queries. The row's end then fenced the owner, though nobody else could own the query.

**Fix.** The owner of a read that cannot be taken over opens its row again when it finds it so ended, and goes on. If its files have been replaced and deleted meanwhile, it fails with 40001.

Behind [a gateway](../gateway.md) the query has a journal, and moves after 3 s. A second `test_p27_…` goes that way.

**Rejected.** To wait longer only moves the limit. To ask the silent one's kernel whether the process lives does nothing for a machine that is frozen whole.

**What stays.** A write is still given up, since its files may have been deleted and its folder cleared.

**Cost.** During the pause the history says `failed` of a query that may yet finish.

**Tests.** `test_p27_…` in `tests/bugs/test_admitted.py`, and `p27_…` in `crates/catalog/src/history/tests.rs`. `test_a_coordinator_that_sleeps_for_30_s_wakes_to_no_effect` asked for
the error, and now asks for the whole answer.

**Not chosen, for writes.** To run one again when its owner wakes. The history has called it `failed` by then, so somebody may have made it again, and an old owner is promised to commit no write.

To keep its files and let it commit when it wakes breaks the same promise, which `test_a_coordinator_that_sleeps_for_30_s_wakes_to_no_effect` checks. To leave the write `running` breaks another:
that a dead coordinator's write is `failed` within about 10 s, by which its client learns that it may be made again. Nothing tells the two coordinators apart, so one of the three must give way.
`test_p27_so_does_a_write` is expected to fail.
