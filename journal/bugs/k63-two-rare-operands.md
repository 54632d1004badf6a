# k63: `jsonb || $1` and the zone `24 hours` were refused

**How it showed.** Both were refused with constants too, as 42804 and 22023. PostgreSQL joins the two documents, and reads the text as a zone.

**Found by** the fuzzer of parameters.

**Cause.** There was no `||` of `jsonb`. And `24 hours` is no interval there: it is a POSIX zone 24 hours west, whose summer time is
called ` hours`. We knew no POSIX zone with a summer time.

**Fix.** `||` merges two objects, and makes an array of any other two documents. `calendar/src/zone/seasons.rs` reads such zones, with
their own rules or with PostgreSQL's default. A session's zone still cannot be one, since no Arrow client could be told of it.

**Test.** `test_k63_…` in `tests/bugs/test_parameters.py`.

**Second try.** 49 pairs of documents held, and 17 of 18 POSIX zones at each half hour of a year. `EST5EDT,0/0,J365/25` has summer time all year, and differs
at the turn of the year. There PostgreSQL disagrees with itself: it reads 00:30 as 05:30 UTC, and shows that instant as 01:30. We keep to four hours.

**Still open:** [q137](q137-summer-time-all-year.md).
