# sql53: borrowed functions had answers of their own

| Call | Gave | Cause | Now |
|---|---|---|---|
| `strptime` with `%H` alone, or `,%f` | Midnight, or no fraction | It was `chrono`'s format, respelled. | Our own reader and printer, in `functions/time/percent.rs`. A field that they lack is 0A000. |
| `to_timestamp` and its kin, the same | The same | `chrono` finds no time in such a text, and DataFusion then takes the date. | A missing hour or minute is 0, and `%f` is a fraction. `%I` without `%p`, or a fraction without `%S`, is 22007. |
| `time_bucket` of a date | The week before, in summer time | The date became an instant. | A date gives a date. Months work too. |
| `array_sort` | NULL first | DataFusion's default | NULL last. |
| `element_at` | A list, which is never NULL | It is DuckDB's there, and Trino's is the value. | Refused. |
| `date_format` with `%M` | The minute | It is `strftime`'s there, and the month to Trino. | Refused, unless each field has one meaning. |
| `datediff('week', …)` | Mondays | That is Snowflake's count. DuckDB's is of seven days. | Refused. Only Snowflake takes a bare `week`, which stays. |

**Test.** `tests/everyday`, and `tests/fuzz/borrowed.py`. Its first 3,000 cases found the last row, the fraction without `%S`, and buckets of days and hours, which DuckDB refuses.
Another 27,000 found only a second `%j`, which is now refused too, and that DuckDB rounds the last bit of an `epoch` less well.
DuckDB 1.5.5 prints stray bytes for `%n`, so that field is refused. Trino and Snowflake were not run.

**Cost.** The changelog has three upgrade steps. A stored view keeps `element_at` and `date_format` as they were.
