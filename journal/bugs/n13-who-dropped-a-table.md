# n13: nothing recorded who dropped a table (mended; erased values stay)

**How it showed.** Neither the history nor the log named the table of a `DROP` or a `GRANT`.

**Found by** an independent test of users and rights.

**Cause.** Only queries and changes of users were logged, the latter without their object.

**Fix.** The coordinator logs the user, the tables and the views, with those that `CASCADE` takes.

**Cost.** One line of the log.

**Open: it needs a feature.** Values of a dropped table stay in the texts of `system.queries` until they are pruned, and in files that a backup names.
To erase them would take a statement of its own, and would make that backup useless.

**Tests.** Two `test_n13_…` in `tests/bugs/test_open_limits.py`. That of erased values is expected to fail.

**Why no fix is left to try.** A value can stand in the text of any statement, also of one that names no table, so only a history without texts is sure to lack it. Clients rely on
`system.queries.sql`. And a backup that lost a table when that was dropped would fail in the very case that it is for. `EXPIRE BACKUPS` ends that copy.
