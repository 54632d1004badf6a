# n45: heavy joins slow the slowest lookups (open: it is work on speed)

**How it shows.** With two heavy joins at 60% load, lookups took 9.5 times as long at the 99th percentile, and 16 times with a worker killed.

**Found by** an independent test of load, at `40717ff6`.

**Cause.** Not found. Shares are of cores only, and not of disks or the network.

**Test.** `test_n45_…` in `tests/bugs/test_peak_hour.py`, with `-m long`, is expected to fail. Its one run gave 16 times, with the quick build on a busy machine, and had no control without the joins.
Two smaller scenes, beside 200 lookups on two workers, slowed them by less than three times.
