# a2: an outer join with a volatile condition lost preserved rows

**Showed.** `LEFT JOIN … ON s.k = c.k AND random() < 0.002` kept about 700 of 1,000 left rows.

**Cause.** A mark stands for all build rows that agree in the columns of the condition. Under a volatile
condition one of them matches and the others do not, but all were taken for matched.

**Fix.** Such a join never needs marks. Its preserved side stays the probe side. A full join is a shuffle, and
its hot buckets are not split. `legality::check` refuses a fragment that has both marks and a volatile
condition.

**Test.** `test_a2_…` in `tests/bugs/test_pivots.py`.

**Cost.** These joins cannot swap their sides. A volatile full join cannot be broadcast, and with no key it is
one task.

**Second try.** Left, right, full and mark joins on `random()` and `gen_random_uuid()`: some twenty runs of each
on 2 and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read at
once. No wrong answer and no error.
