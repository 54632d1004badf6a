# s43: a PostgreSQL database that was no catalog was backed up, and one in LATIN1 was used

**How it showed.** `pivotwell backup` of the wrong database made an empty catalog there, and reported success. With a catalog in LATIN1, an error that quoted
`€` could not be recorded, so its query stayed `running`.

**Found by** a tester of the operator's tools.

**Cause.** s31 asked only of a file whether it is a catalog. Nothing looked at the encoding.

**Fix.** A backup refuses a database that has tables and no catalog, and changes nothing there. One that is empty counts as a new catalog, as an empty file does.
No new catalog is made in a database that is neither UTF8 nor SQL_ASCII.

**Tests.** `test_s43_…` in `tests/bugs/test_catalog.py`.

**Cost.** A catalog that is already in another encoding still opens, with that fault, so that it can be backed up and restored into UTF8.

**Second try.** A backup of a database with another program's table `migrations`, and a backup of and a restore into LATIN1, were refused. A catalog
in its user's own schema was backed up.
