# sql54: `datediff` miscounted hours in a zone whose clocks shift by half an hour

**Found by** the fuzzer of borrowed functions, in 6 of 100,000 cases, all in `Australia/Lord_Howe`.

**Cause.** The hours were numbered by each instant's own offset, so the half hour between two offsets could count as a whole one.

**Fix.** It counts the whole hours between the starts of the two hours, as DuckDB does.

**The fuzzer's judge** had been loosened in two ways. It let an epoch differ in its last bit: that is undone, and it now compares exactly with DuckDB's microseconds divided by a million.
It reads `BC` and `(BC)` as the same, which hides no value, and stays.

**Test.** `test_sql54_…` in `tests/test_macros.py`.
