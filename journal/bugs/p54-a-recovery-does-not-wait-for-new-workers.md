# p54: `RECOVER CATALOG` can be refused just after the first workers have joined (open)

**How it shows.** A backup from before any worker had joined is restored. Right after the workers are listed, the recovery fails with 55000,
"too few workers have joined". Its hint says to try again. It was seen once, under load.

**Found by** a run of the whole suite.

**Cause.** By reading: such a catalog knows no disk, so `awaits_nobody` holds at once, though a worker that has joined has yet to give its inventory.

**Tried.** No fix. It should also wait for members that have not been heard.

**Test.** The first case of `test_p48_a_restored_catalog_waits_for_the_workers`, which may fail with that error alone.
