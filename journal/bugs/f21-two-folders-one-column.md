# f21: two folders gave one column two values

**How it showed.** Under `k=1/k=2/`, `k` was 2, and `WHERE k = 2` found nothing.

**Cause.** The outer folder pruned, and the inner one gave the value.

**Fix.** Such a path is refused with `42809`.

**Test.** `test_f21_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Late, three levels apart and for a column that is no partition, in a bucket too: refused. The same
value twice is read.
