# f20: an interval came back from Parquet as another

**How it showed.** `36 hours` came back as `1 day 12:00:00`. One inside an array failed with `XX001`.

**Cause.** It is written as a duration, which is read as whole days and the rest. Only the top level was
converted.

**Fix.** Intervals are converted at any depth, and one that would come back as another is refused with
`0A000`. Parquet's own type would keep the days, but has no sign and no microseconds.

**Test.** `test_f20_…` in `tests/bugs/`.

**Cost.** Such intervals need `justify_hours`, or a cast to text, or CSV.

**Second try.** Intervals in arrays, structs and maps came back or were refused, from the coordinator and from
workers. DuckDB reads a duration as a count. No type of Parquet is an interval to both it and pyarrow, and
`docs/time.md` says so.
