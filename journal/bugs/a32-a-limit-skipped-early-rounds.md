# a32: a LIMIT of a recursive query could skip its early rounds

**How it showed.** `WITH RECURSIVE r(n) AS (SELECT id FROM staff WHERE id = 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r LIMIT 10` gave 11 and 12
in place of 9 and 10, in 21 runs of 150, and hardly ever in order. SQL allows that, but PostgreSQL's users count on the first rounds.

**Found by** a tester of the core.

**Cause.** Each finished round was read by a stage of its own, and these committed in any order. The limit took whichever rows it met first.

**Fix.** Where a limit or the result reads a recursion through filters and projections only, a round is handed on once the one before has been read. It
is still computed meanwhile. Its rows get the round's number, by which the limit sorts the few that it has gathered. An endless recursion still ends.

**Test.** `test_a32_…` in `tests/bugs/test_pivots.py`.

**Cost.** A projection can hold a number, which changes the messages between nodes. A recursion no longer runs more than a round ahead of such a reader.
1,500 rounds of one row took 3.8 s against 2.6, and 1.5 s against 1.2 under a limit, in single runs of a less optimised build on a busy machine.

**Left.** For `string_agg`, `array_agg` and windows, or if it is read twice, a recursion over a table has no order, like any union of tables. [The docs](../../docs/dialect.md) say so.

**Second try.** About 190 shapes of limits and readers were tried, and 733 recursions were exact and in order while workers were killed or paused 17
times. With a subquery in the filter, a limit still skipped early rounds, in 27 runs of 80.

**Mended later:** [a33](a33-a-subquery-beside-a-recursion.md) and [q140](q140-an-aggregate-of-rounds.md).
