# rec25: a query saw a commit's new rows beside the external table that it replaced

**Found by** an independent test of clients under load and faults.

**How it showed.** A job moved an external table's rows to a stored one, and replaced it. Up to 5% of the queries over both had the rows twice. A name that went from table to view was missing now and then.

**Cause.** Names are looked up before files are pinned. The second look was skipped for an administrator's query without views, and its finding was dropped unless views or users had changed.

**Fix.** Every query reads the catalog again after pinning, and starts over unless each name, also one that had no table, means what it did.

**Cost.** An administrator's query makes the one small read of the catalog that others' already made. Without users everybody is an administrator.

**Tests.** `test_rec25_…` in `tests/bugs/test_confirmations.py`.
