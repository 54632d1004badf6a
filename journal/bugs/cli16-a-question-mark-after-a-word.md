# cli16: `LIMIT?` was dropped

**Found by** an independent test of the clients.

**How it showed.** Over Flight SQL, `LIMIT? OFFSET ?` returned all but the skipped rows.

**Cause.** It was rewritten to `LIMIT$1`, which is an alias.

**Fix.** A space parts a mark from a word. A text with both `?` and `$1`, which shared a value, is refused.

**Cost.** None.

**Tests.** `test_cli16_…` in `tests/bugs/test_meeting_types.py`.
