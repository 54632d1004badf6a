# t4: a busy disk failed several of the catalog's tests together

**How it showed.** With syncs held for 12 s, catalog tests ended in `08007` or `57P03`.

**Cause.** Each test's scratch PostgreSQL synced its commits, and the catalog gives a commit 10 s.

**Fix.** `scripts/scratch-postgres` starts its server with `fsync=off`. Its `crash` kills processes and cuts no power, so no
test loses by it. Two more faults of the script were found by reading, and mended with it:

- A server whose start had timed out was left running, and another port was printed. It is now stopped first.
- While a test kept its server down, another test's server could draw the same port. A port is now locked until its script ends.

**Test.** `test_t4_a_scratch_server_commits_though_the_disk_is_busy`.

**Cost.** None to the system.
