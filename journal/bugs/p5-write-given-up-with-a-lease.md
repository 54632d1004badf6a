# p5, s20: a write whose file was gone waited 15 s, and gave 58030

**How it showed.** Two short cuts from the database and one emptied worker failed an `INSERT` with 58030.

**Cause.** The report on open writes missed a gap that the lease got through, so the write's files were deleted. A
replaced disk then counted as one that might come back.

**Fix.** An epoch stays open while its coordinator renews its lease. A replaced disk counts as one that lacks the file,
and a write that has lost a file starts over. One whose epoch was closed still fails, with 40001.

**Tests.** `test_p5_…`, `test_s20_…` and `an_epoch_stays_open_while_its_coordinator_renews_its_lease`.

**Cost.** `coordinators` has a column `epoch`.

**Second try.** `CREATE TABLE AS`, `OR REPLACE`, `COPY FROM`, an `INSERT` with keys and one in a block each started over when their holders were
emptied, alone or together. What cannot is an earlier statement of a transaction, which is p41.
