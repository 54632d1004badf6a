# q46: an interval of over 292 years of hours changed over Flight

**How it showed.** `docs/time.md` admitted that it gained days and nanoseconds.

**Cause.** That is how such an interval is held in Arrow's type, and it was sent as it is held.

**Fix.** It is error 22008, at any depth of a column.

**Test.** `test_q46_…` in `tests/test_flight.py`.

**Cost.** One pass over each interval column that Flight sends.

**Second try.** Negative ones, sums, and those in rows, maps and nested lists were refused, and one that a slice leaves out was
not. The refusal begins a little before Arrow's own limit.
