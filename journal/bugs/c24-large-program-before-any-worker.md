# c24: large constants went unchecked if they came before any worker

**How it showed.** A query with 12 MB of constants is refused by a cluster whose worker has 192 MiB. Sent while that
worker was down, it was passed to the worker on its return, which receives it outside any sandbox.

**Cause.** The bound is a share of the smallest worker's budget. With no worker there was none, and nobody looked again.

**Fix.** When the first worker joins, the programs of the waiting queries are checked, in the order in which they came.

**Test.** `test_c24_…` in `tests/bugs/test_stability.py`.

**Cost.** None.

**Second try.** Two large queries, a large `CREATE TABLE AS` and a small query waited together. The three were
refused, and the small one ran.
