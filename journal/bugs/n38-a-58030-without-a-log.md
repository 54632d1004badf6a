# n38: one 58030 that left no log (unexplained)

**How it showed.** Once, in [a check of stored tables under faults](../stored-tables.md).

**Found by** that check.

**Tried.** Reading found two ways to a needless 58030, and both are mended. Nothing shows whether it was either.

**Test.** None, since neither its scene nor its log is known.
