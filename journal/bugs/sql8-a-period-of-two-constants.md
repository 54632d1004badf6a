# sql8: `OVERLAPS` refused a period of two quoted constants

**Found by** an independent test of an analyst's SQL.

**How it showed.** It was 42883, for comparing a date with a text.

**Cause.** The two met only each other.

**Fix.** That of [cli11](cli11-the-bounds-of-overlaps.md).

**Cost.** None.

**Tests.** `test_sql8_…` in `tests/bugs/test_meeting_types.py`.
