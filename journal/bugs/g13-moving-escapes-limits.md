# g13: a user escaped their limits by moving a query between coordinators

**How it showed.** With `max_statement_time = '3s'`, a query that moved every 1.5 s ran for 9 s. With
`max_cursors = 2`, eight answers stayed open.

**Cause.** Resuming began a new timer, and charged no cursor.

**Fix.** The time since the query was submitted is taken off the new timer. The answer is charged before the
query is taken over, so a refusal leaves it where it is. An answer that replaces one still counted at the same
coordinator is not refused.

**Tests.** `test_g13_…` in `tests/bugs/test_gaps.py`.

**Cost.** A user who is at `max_cursors` at the next coordinator gets `53400` there. The time depended on the
two coordinators' clocks agreeing, which is p43.
