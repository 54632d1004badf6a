# c23: a node stopped when nobody read its log

**How it showed.** With its standard error on a pipe that nobody read, a coordinator answered no query after the first
few hundred.

**Cause.** Each thread wrote its own lines, and waited for room in the pipe.

**Fix.** Unless standard error is a file, a thread of its own writes the lines (`crates/pivotwell/src/log.rs`). A caller
waits for that for 100 ms at most, and not at all while the reader is behind.

**Test.** `test_c23_…` in `tests/bugs/test_stability.py`.

**Cost.** A reader that falls 1,024 lines behind misses the further ones.

**Second try.** A worker and a coordinator were started with both outputs on a pipe that was already full. Each served
queries, and stopped cleanly on SIGTERM.
