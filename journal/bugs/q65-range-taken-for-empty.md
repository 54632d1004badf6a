# q65: a `RANGE` was taken for empty

**How it showed.** `BETWEEN '400 days' PRECEDING AND '1 month' PRECEDING` had no rows, with no error. And in a frame
that does end before it starts, rows whose key is NULL lacked their peers.

**Cause.** The fix of q47 compared the two offsets as Arrow does, months first, and then emptied the frame for every
row.

**Fix.** That special case is gone. A call is bound without DataFusion's check of the bounds, and our own frames compute
it.

**Test.** `test_q65_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Frames that end before they start held in `ROWS`, `GROUPS` and `RANGE`, over integers, decimals, floats and
timestamps, in both directions and with NULL keys.
