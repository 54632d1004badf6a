# c28, L17: each coordinator counts a user's limits by itself (open)

**How it showed.** With `max_connections = 2`, a user who has two sessions at one coordinator opens a third at another,
whose `pg_stat_activity` already lists the first two.

**Cause.** The counts are in each coordinator's memory. Only admission is divided among them.

**Tests.** `test_c28_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Why it stays.** The others' counts could come with their news. But a coordinator that has died is believed until its lease
ends, so a user who is near a limit would be refused just when their sessions and answers move to another. That would fail
statements that go on today. The limits guard each coordinator's own memory and sockets, and do that as they are.
