# c34: a query of no table failed for a row of 640 B

**How it showed.** `repeat(md5(i::text), 20)` over `unnest(range(20000))` ended in `53200 a row of 640 B is too large`.

**Cause.** The coordinator runs such a query itself, under the bound of 4 MiB that is meant for constants. It cannot start
again with smaller batches, as a worker does.

**Fix.** While it runs, a batch may have 64 MiB. The statement's own limit on memory holds as before.

**Test.** `test_c34_…` in `tests/bugs/test_budgets.py`.

**Cost.** None. Full batches of values of over 8 KiB still fail there.

**Fix, of the rest.** A node that calls a function whose result can outgrow its row gets 16 rows at a time, which fit a batch even if each is the largest.
To start again as a worker does was not built: rows may have been sent by then. **Cost.** Such nodes work in small batches on the coordinator, also for short values.

**Tests.** `test_c34_…` in `tests/bugs/test_open_limits.py` and `test_long_series.py`. Nobody but its fixer has tried to break it yet.
