# run27: a `LIMIT` does not end a joined recursion with `UNION`, or with a step in brackets

**Found by** an independent test of the fix of [run24](run24-finite-recursions-went-to-workers.md), which narrowed that of [run23](run23-a-joined-recursion-of-no-table.md). `5d995b25` did not end it either.

**How it shows.** `WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT n FROM r, (VALUES (1)) v LIMIT 2` runs until it is cancelled. So does `UNION ALL (SELECT n + 1 FROM r)`.

**Cause.** `cannot_end` in `session/endless.rs` wants `UNION ALL` and a bare `SELECT`. Any other recursion of no table stays on the coordinator.

**Fix.** It looks through brackets, and takes a `UNION` for endless if an item of its step counts, as `n + 1` does.

**Test.** `test_run27_…` in `tests/test_early_limits.py`.
