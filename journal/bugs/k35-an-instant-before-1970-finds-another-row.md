# k35: a bound instant before 1970 finds another row

**How it showed.** A Parquet column of nanoseconds with a zone held -1 and -1001. Bound over Flight SQL, -1
found the row of -1001, and not its own. It was so before k8's fix too.

**Cause.** Not traced. Such timestamps are compared in microseconds, and the answers fit a column that is cut
towards zero and a parameter that is cut downwards.

**Open.** No fix has been tried.

**Test.** `test_k35_…` in `tests/bugs/test_second_tries.py`.
