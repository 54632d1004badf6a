# rec22: the files that a held cursor's own transaction wrote were not repaired

**How it showed.** The table was dropped, and two disks were replaced in turn. The cursor failed with XX001.

**Found by** an independent check of clients' records under faults.

**Cause.** That of [rec16](rec16-held-cursor-lost-its-own-files.md).

**Fix.** The same.

**Cost.** No more.

**Tests.** `test_rec16_a_held_cursor_keeps_its_own_files_if_they_are_dropped_around_the_commit` in `tests/bugs/test_retirement.py`.
