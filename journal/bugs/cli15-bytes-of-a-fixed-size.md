# cli15: bound bytes of a fixed size were taken for a bit string

**Found by** an independent test of the clients.

**How it showed.** `length($1)` of three bytes was 24.

**Cause.** Their Arrow type had no name in SQL, so their constant got no cast.

**Fix.** They are declared as plain bytes.

**Cost.** None.

**Tests.** `test_cli15_…` in `tests/bugs/test_meeting_types.py`.
