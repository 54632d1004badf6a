# The promise check rejected true counts of a fetch

**How it showed.** A8 failed in three runs, on one pivot each, such as "the build side sealed at 200000 rows" in a query whose sides have 99,845 and 29,897.

**Cause.** The counts were true of a fetch of late columns, whose scan has no filter. The judge knew of one join a query, and nothing in the log
told it otherwise. Two earlier mends guessed from the join's id. One let false counts pass, and the other rejected true ones under `EXISTS`.

**Fix.** Such a reason now begins "in the fetch of columns from …". The judge holds it to the referee's count of survivors, and all other joins
to its first rule. The fetch's scan is no longer sampled, which was wasted work.

**Found on the way.** Of a build side that was partly joined already, `observed_rows` was an estimate of the rest: 48,048 beside a reason that said 58,976.
It is now the count, and the judge demands that the two agree.

**Tests.** `tests/promises/test_true_counts.py` and `tests/test_logged_counts.py`.
