# p18, L6: a streaming query fails if it loses every copy of rows that can vary (open)

**How it showed.** Both workers are killed after the first row of `… random() … ORDER BY`. The query ends in 40001.

**Cause.** The rows that the client has are part of one draw. The rest of that draw is gone, and the rest of another
does not fit them.

**Tests.** `test_p18_…`, expected to fail.

**Tried.** Nothing in code. Once the rows are gone no right answer can be made. More copies only raise the number of
faults that it takes. Seeding `random()` would not cover a `LIMIT` or ties, whose rows depend on timing. The error is
explicit, and the rows before it are right.
