# cli11: `OVERLAPS` dropped the time of a start whose period ends in a date

**Found by** an independent test of the clients.

**How it showed.** `('2024-03-05 12:00', current_date)` began at midnight.

**Cause.** A quoted or bound value met only the other bound of its own period.

**Fix.** It takes the type in which all typed bounds meet. Dates alone count as instants, as in PostgreSQL.

**Cost.** None.

**Tests.** `test_cli11_…` in `tests/bugs/test_meeting_types.py`.
