# a9: one lost worker ended an outer join that selects a volatile value

**Showed.** `SELECT gen_random_uuid() FROM depots LEFT JOIN scans …` gave all matched rows and then 40001,
after one kill.

**Cause.** The stage wrote both pages and marks, and was unrepeatable as a whole. Its pages were released long
before its marks were copied.

**Fix.** If nothing volatile comes before the join, the marks are the same in every attempt, and the slice is
run again for them alone. Otherwise the join's rows are stored first, and reach the client once they and the
marks have copies.

**Test.** `test_a9_…` in `tests/bugs/test_pivots.py`.

**Cost.** An answer whose marks can vary does not stream until its join has ended, and takes room on the
workers meanwhile.

**Second try.** Volatile values over left and full joins, also with a `LIMIT` below: some twenty runs of each on
2 and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read at once.
No wrong answer and no error.
