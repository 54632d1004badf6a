# rec27: a last copy that had once given an error was never repaired from

**How it showed.** One holder came back empty, and the other's disk gave errors for 4 s. The file stayed at one copy.

**Found by** an independent check of clients' records under faults.

**Cause.** That of [rec17](rec17-damaged-copy-was-never-read-again.md).

**Fix.** The same.

**Cost.** No more.

**Tests.** `test_rec17_a_copy_that_cannot_be_read_for_a_while_is_moved_before_its_worker_retires` in `tests/bugs/test_retirement.py`.
