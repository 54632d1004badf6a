# Skipping row groups before the scan is cut

**The problem.** Workers already skipped row groups by their statistics, but only after the scan had
been cut for the whole table. A lookup of three rows was cut into some sixty tasks a scan, nearly all
empty, and cost the workers 46 to 63 ms of CPU (`22_point_lookup`, scale 10). At 80 TB it would be
400,000 tasks. A month of a table fell into a few slices while the other slots idled.

| Option | |
|---|---|
| Fewer slices when few rows are expected | Trusts an estimate, and a scan that cannot skip loses its balance. Not built. |
| Bounds as a hint: give skipped row groups no weight, but still send them | Can never change an answer. But every holder of a stored table still gets a task. Not built. |
| **Bounds in the planner, and skipped row groups are not sent** | Built in `47c3e97`. |

The planner knows no types, so a bound is an ordinal of 128 bits that keeps order and may lose
distinctions, such as a text's bytes after the sixteenth. A sealed side's sketch has the same bounds, so
a runtime filter skips too. Each slice answers for a share of what was skipped, which leaves every
extrapolation as it was.

The lookup's CPU fell from 63 to 23 ms, and that of `18_empty_side` from 87 to 28 ms (medians of three,
in turns, on a busy machine). The thirty joins together did not change: 69.7 against 70.7 s.

**What we got wrong.** A bound decides an answer, which no other statistic does. We guarded against a
sketch that had not seen every row, and missed that a side under a `LIMIT` can be lost and come back
with other keys, after the scan was cut by the old ones. We saw it while reading the recovery code for
another fault, and `994d27e` gives such a side no bounds.
