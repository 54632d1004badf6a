# p44: a step of the database's clock gave up transactions, or stopped all repairs

**How it showed.** With one of two coordinators a day ahead, on SQLite, the other's open transaction failed with 40001, "silent for
too long". After a restart with the clock set back by a day, a lost copy was not made again and a dropped table kept its files.

**Found by** the fixer of p43, who looked for what else rests on a wall clock.

**Cause.** An epoch was closed when the time of its last report lay 10 s before the database's present. The lease on repairs ran until
a time by that clock, which was a day away once the clock had been set back.

**Fix.** The times of a report and a renewal are only compared with themselves. Each coordinator watches for how long they stay the
same, by its monotonic clock, and the keeper closes an epoch after 10 s of that. A lease that seems to have over twice its term left is void.

**Tests.** `test_p44_…` in `tests/bugs/test_clocks.py`.

**Cost.** Each coordinator reads the open epochs once a second.

**Second try.** Open transactions at two coordinators outlived 13 s without the database, 13 s with both paused, and a pause of 7 s. After one of 16 s
only the sleeper's failed. No clock was set.
