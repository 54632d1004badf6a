# q137: a POSIX zone with summer time all year differs from PostgreSQL's at New Year

**How it shows.** In `EST5EDT,0/0,J365/25`, 00:00 of 1 January is 04:00 UTC, and in PostgreSQL 05:00.

**Found by** a tester of the SQL fixes, in the second try at [k63](k63-two-rare-operands.md).

**Cause.** We keep to four hours all year. PostgreSQL disagrees with itself there: it reads 00:30 as 05:30 UTC, and shows that instant as 01:30.

**Tried.** Nothing. Ours is what the zone means, so it was left, but the documents promise PostgreSQL's answer.

**Test.** `test_q137_…` in `tests/bugs/test_remainders.py`.

**Settled.** It is a documented difference, in `docs/dialect.md`, and no longer a known issue. Its test asserts the answers that PostgreSQL gives for `UTC+4`.
