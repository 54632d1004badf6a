# p18, L6: a streaming query fails if it loses every copy of rows that can vary (open: no fix is possible)

**How it showed.** Both workers are killed after the first row of `… random() … ORDER BY`. The query ends in 40001.

**Cause.** The rows that the client has are part of one draw. The rest of that draw is gone, and the rest of another
does not fit them.

**Why nothing can mend it.** The rest of the answer has to be read from somewhere or computed again.

- Read: whichever *n* nodes hold it, *n* faults take it. The coordinator could hold all of an answer before its first
  row goes out, but then nothing streams and no answer is larger than its disk.
- Computed again: that needs the same draw. A seed would do for `random()` only if each row had the same number in each
  attempt, and rows come out of an exchange in the order of their arrival. Which rows a `LIMIT` or a tie lets through
  depends on that order too, and so does `clock_timestamp()`. To record the order is to hold the rows.

**What was done.** Only the cases are left in which a client has rows and every copy is gone. An export to one file and
`EXPLAIN ANALYZE` now start over (p33), a worker's own restart no longer counts as one of the two faults (r7), and an
output that is lost together with all that was made from it is computed again (r7).

**Tests.** `test_p18_…`, expected to fail. The error is explicit, and the rows before it are right.
