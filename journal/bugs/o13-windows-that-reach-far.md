# o13: a window that reaches far ran for minutes

**How it showed.** `lag(s, 400000)`, `nth_value(s, 400000)` and `ROWS 400000 PRECEDING` over 600,000 rows did not end
within a minute on 192 MiB.

**Cause.** DataFusion's streaming operator holds every row in reach, and copies them for each batch. When they do not
fit, the retry has far more batches.

**Fix.** From an offset of 16,384 on, the call waits for its partition, and is computed from the tape if that does not
fit.

**Test.** `test_o13_…` in `tests/bugs/test_operators.py`.

**Cost.** Such a call no longer streams.

**Second try.** Ten calls with offsets and frames of 16,000 to 300,000 rows of 256 B answered on 192 MiB as on 6 GiB, each within 20 s.
