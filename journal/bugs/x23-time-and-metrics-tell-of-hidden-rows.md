# x23, L24: time and the metrics tell how much a view hides (open)

**How it showed.** A view shows one row, whatever is below it. The bytes that `/metrics` counts during its reader's query
grow with the hidden table, and so does the query's time. Neither shows a value.

**Cause.** Hidden rows must be read to be left out, and that takes time and memory.

**Tests.** `test_x23_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Why it stays.** No fix of the time is possible. Each such query would have to take as long as it could for any contents
of the hidden tables, whose size has no bound. The metrics could leave such queries out, but the time would tell the same, and
an operator would no longer see most of what analysts do. What is told exactly, and with no query, is mended: x22.
