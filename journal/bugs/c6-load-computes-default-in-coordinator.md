# c6: `COPY … FROM` computed a `DEFAULT` in the coordinator

**How it showed.** A default that is small in one zone and 10 GB in another took the coordinator past 3 GiB,
and went on after its timeout.

**Cause.** A load was planned in the coordinator, on the grounds that a sandbox had planned its defaults when
the table was made. But `now()` and the zone can differ.

**Fix.** A load is planned in a sandbox, by the code that plans an `INSERT`. The coordinator only surveys the
files, and pins them as a table with no name.

**Tests.** `test_c6_…` in `tests/bugs/test_stability.py`.

**Cost.** A load takes one of its user's sandboxes while its files are surveyed.

**Second try.** Only ordinary use was tried: loads with volatile defaults, a duplicate key, an empty file and a
rollback all behaved.
