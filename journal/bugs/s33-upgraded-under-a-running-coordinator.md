# s33: a newer program changed the catalog's layout under coordinators that still ran

**How it showed.** A backup with the new program, just before an upgrade, gave the running cluster's catalog the new
columns. The old coordinators insert whole rows, so they could then neither renew their leases nor make a view. A new
coordinator that is started beside them opens the catalog in the same way.

**Cause.** Whoever opened the catalog applied the migrations, before any check of who else was there.

**Fix.** The transaction that migrates first looks for a lease that still holds. If there is one it waits that out, and
refuses if it has been renewed meanwhile.

**Test.** `test_s33_…` in `tests/bugs/test_upgrade.py`.

**Cost.** An upgrade right after a kill starts 4 s later.
