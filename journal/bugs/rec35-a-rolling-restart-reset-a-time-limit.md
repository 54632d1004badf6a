# rec35: a statement's time began anew in a rolling restart

**Found by** an independent test of load and faults.

**How it showed.** Two coordinators were restarted in turn, and a `statement_timeout` of 25 s fired after 42 s.

**Cause.** Since [p43](p43-a-clock-ends-a-query-that-moves.md), a coordinator timed another's query from when it first saw it, which is never before its own start.

**Fix.** Each renewal of a lease carries the ages of all unfinished queries, and a coordinator believes the highest that it reads, also from a dead one.
They are durations on monotonic clocks, so none is too high.

**Not chosen.** To put the age into the owner's saves. A long slice puts those off.

**Tests.** `test_rec35_…` in `tests/bugs/test_clocks.py`, and `rec35_…` in `crates/coordinator/src/peers/ages.rs`.

**Cost.** Format: a coordinator's news has one more field, of about ten bytes for each unfinished query. Time in which no coordinator runs is not counted,
and each start can miss about a second more: the time since the last renewal.

**Second try.** None yet.
