# k62: some values of PostgreSQL could not be stored (partly open)

**How it showed.** A `numeric` that is NaN and an infinite date or timestamp were 0A000. A timestamp of the year 294276 is 22008.

**Found by** the tests that bind the edge values of each type.

**Cause.** Our types had no such values.

**Fix.** An infinite date or timestamp is the greatest integer or its negation (`calendar/src/infinity.rs`), so it sorts, groups and joins as any other.
Each function of time keeps it or fails. A plain `numeric` is text, which can spell NaN and the infinities (`number/extended.rs`).
The special case of [k59](k59-the-ends-of-time-as-parameters.md) is gone. Flight SQL and Parquet exports refuse all of these, since their readers would see a far date.

**What failed.** At first a `timestamp(0)` held the same integer as a `timestamp`. DataFusion cuts a constant to the unit of a column, in
its simplifier and again as it reads statistics, so `= 'infinity'` lost rows. Hiding each such comparison missed `IN` and double casts.
Now a coarse unit holds just what the cut gives. `to_unixtime`, `TRY_CAST` and the text of a struct also took infinity for something else. `range` gave NULL,
as it did for any time past 2262, and that is now an error.

**Still open.** `numeric(p, s)` has no NaN. It is Arrow's decimal, whose kernels would compute with any bit pattern that stood for one, so each sum and
product would need a check. For the same reason `round` of a NaN and `extract(year …)` of an infinity are errors. 64 bits of microseconds from 1970 end in January 294247, and
PostgreSQL counts from 2000. To move the origin would change every file and every Arrow client, so neither was built. Both are explicit errors.

**Tests.** `tests/bugs/test_infinity.py`, and `test_k62_…` in `tests/bugs/test_parameters.py`, of which two cases are expected to fail.
With a quarter of its dates and numerics drawn from these values, the fuzzer of expressions found no other value or type in 65,000 cases.

**Cost.** Casts between dates and timestamps run in a kernel of our own, and each plain `numeric` is checked for a last letter. Neither was timed.
An earlier version refuses a stored infinite date with 0A000, reads that of a `timestamp(0)` or `(3)` as a time of 294247, and cannot compute with a stored NaN.

**Second try.** About 5,500 queries beside PostgreSQL, of casts, joins, windows, parameters and scans over files with infinite bounds, in three zones,
and 16 results over Flight SQL and as Parquet, found no wrong infinity or NaN and no regression. They found an older wrong answer: a `timestamp(0)` or
`(3)` that a cast widens meets a constant that is cut to its unit, in `IN` and under two casts. An infinite timestamp in a join or a union with a
column of nanoseconds is an explicit error, as any time past 2262 is.
