# ops43: a restart rewrote a view of the system catalog

**Found by** an independent test of the operator's tools.

**How it showed.** A view over `pg_class` with the columns `Ö` and `ö` gave 42702 after a restart.

**Cause.** A view that reads no table of the catalog was taken for one whose table the first release had named in lower case.

**Fix.** A view has its names lowered for a missing relation only if that finds the relation.

**Cost.** None.

**Tests.** `test_ops43_…` in `tests/bugs/test_upgrade.py`.
