# run10: a profile misses some of a shuffle's processor time (open)

**How it shows.** `cpu_seconds` was 7.5 where the workers had used 8.9 s, on a crowded machine, and 4.5 of 5.1 s on a quiet one. The test allows a tenth.

**Found by** the suite, in two runs in a row. It had passed on `81e85038`, before the machine was restarted.

**Cause.** Unknown. Load was the first guess, and the second run refutes it. Not tried: to compare with `3936fd77` on the same machine, which would show whether a fix brought it.

**Test.** `test_run10_…` in `tests/test_profile.py` is expected to fail. It is that assertion, with the same bound, taken out of the test of a shuffle's rows and bytes.
