# s3: `catalog.db` of a stopped cluster was empty

**How it showed.** After a clean stop all commits were in `catalog.db-wal`. Moving the catalog away for a
restore destroyed them, and a restore from the moved file restored nothing, and said that it had.

**Cause.** Nothing closed the catalog at a stop. A new file was made beside the old log, which SQLite then
deleted. `restore` copied only the main file.

**Fix.** A coordinator closes the catalog as its last act, which folds the log in. No catalog is made beside a
log that has commits. `restore` reads its source through SQLite if that has a log, refuses a file without a
catalog's layout, and does not overwrite views either.

**Test.** `test_s3_…` in `tests/bugs/test_storage.py` and `test_catalog.py`.

**Cost.** A start and a stop each write the log, up to about 32 MiB, into the file.

**Later.** A backup that is copied by hand over a killed catalog would have had the old log applied to it.
Backups are now written as files without a log, and such a file is not opened beside one.

**Second try.** A restore into a catalog that had users and no table succeeded, and so removed all logins. It is now refused.
Three coordinators with an open transaction and a cursor left one whole file after SIGINT, SIGHUP and SIGTERM. A damaged
backup was restored, which is s32.
