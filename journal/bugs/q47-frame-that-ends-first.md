# q47: a frame that ends before it starts was an error

**How it showed.** `ROWS BETWEEN 1 PRECEDING AND 3 PRECEDING` was 42000. To PostgreSQL it is empty.

**Cause.** DataFusion refuses such bounds.

**Fix.** Our own frames compute it. A first fix emptied it in typing, which was wrong: see
[q65](q65-range-taken-for-empty.md).

**Test.** `test_q47_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Frames that end before they start held in `ROWS`, `GROUPS` and `RANGE`, over integers, decimals, floats and
timestamps, in both directions and with NULL keys.
