# ops7: `files_under_replicated` was 0 while every copy was in one of two zones

**How it showed.** One zone was killed. Once repair had put both copies into the other, the count fell to 0.

**Found by** an independent test of the operator's tools.

**Cause.** The count asked for only as many zones as could be written to at that moment.

**Fix.** It asks for at least as many as a write does.

**Cost.** The count stays above 0 until the lost zone returns, or its workers are retired.

**Tests.** `test_ops7_…` in `tests/bugs/test_zones.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
