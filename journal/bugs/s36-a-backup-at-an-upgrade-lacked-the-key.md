# s36: a backup that was the first to open an earlier catalog could not catch up

**How it showed.** Stop a cluster of `2a11e0a`, install the new program, back up, and start. A row is inserted, the catalog is
lost, and the backup is restored. `RECOVER CATALOG` said "this catalog lacks its key", so the confirmed row was gone.

**Found by** a developer, while going over the fix of p16.

**Cause.** The backup brought the layout up to date, but only a coordinator's start made the key of the archives. Behind that lay a second:
a start completes the views of earlier versions, and it stamped that change. The restored catalog then had a commit that no archive had, and was refused.

**Fix.** A backup makes the key, if there is none, before it copies the catalog. The views are completed before the coordinator has an epoch, so with no stamp.

**Test.** `test_s36_…` in `tests/bugs/test_upgrade.py`, on both catalogs. **Cost.** None.

**Second try.** A backup by the new program of a stopped cluster of either earlier version was restored after later commits, and so was a backup from
before the upgrade to this layout. RECOVER CATALOG brought everything back each time.
