# rec38: a kill just after a query's end loses its profile

**Found by** an independent test of load and faults.

**How it shows.** The coordinator is killed within a quarter of a second of an answer. The query is `finished`, and has no steps, or those of an earlier save.

**Cause.** Profiles are saved a little later, many at once.

**Open.** Not tried. To save one before its answer ends would add a large write of the catalog to every query. No row and no outcome rests on a profile.

**Test.** `test_rec38_…` in `tests/bugs/test_history.py`, which is expected to fail.
