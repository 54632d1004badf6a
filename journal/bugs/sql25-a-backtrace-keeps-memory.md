# sql25: with `RUST_BACKTRACE=1`, a panic takes memory from later queries

**Found by** an independent test of the fixes of SQL.

**How it showed.** After [sql24](sql24-a-sum-of-nulls.md)'s panic, workers of 192 MiB kept 45 MiB more, and 6 of 8 spilling queries failed with 53200. Without backtraces none did.

**Cause,** probably. The symbols that are loaded to print a backtrace stay.

**Open.** No fix has been tried. It has no test, since the only statement that was known to panic is now answered.
