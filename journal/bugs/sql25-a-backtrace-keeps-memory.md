# sql25: with `RUST_BACKTRACE=1`, a panic takes memory from later queries

**Found by** an independent test of the fixes of SQL.

**How it showed.** After [sql24](sql24-a-sum-of-nulls.md)'s panic, workers of 192 MiB kept 45 MiB more, and 6 of 8 spilling queries failed with 53200. Without backtraces none did.

**Cause.** The standard library keeps the symbols that it loads to print a backtrace, and has no call that frees them.

**Fix.** With that variable set, the hook prints the backtrace through the `backtrace` crate, and clears its cache. To print none would have taken away what the operator asked for.

**Cost.** One more dependency, and each panic loads the symbols anew.

**Test.** `sql25_…` in `crates/containment/src/tests.rs`, since no statement is known to panic.
A second reader found that it would have passed without the cache being cleared, since it looked only at what the sandbox is charged. It now counts all that the thread keeps.
