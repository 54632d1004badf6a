# Where do intervals get their order, and a session its zone?

## The problem

A detention charge, `greatest(left - arrived - interval '48 hours', interval '0')`, came out 1.9% low on the
freight data. Only the comparison operators knew that an interval is ordered by its length. Everything
else left it to Arrow, which compares months, then days, then time. The difference of two timestamps was a
second type, Arrow's duration, which lost its days in any `coalesce`. `extract` was an integer, so dividing
it truncated. A constant and a column were cast by different code, and a session's zone was ignored.
DuckDB shares the first mistake, so the suite's oracle could not see it.

## One order

1. **Normalize every interval**, so that fields and length agree. Not built: `'1 mon'` and `'30 days'` are
   equal, and yet give different dates when they are added.
2. **Teach each operator**: our hash, join table, sort, top-N, aggregate and runtime filter, and also
   DataFusion's, to which they hand over. Not built: DataFusion's cannot be taught.
3. **Give no operator an interval as a key.** Chosen. Typing replaces each key by its length, a
   decimal. `min`, `max` and a group's own value use a wider key that has the fields below the length, and
   turn it back afterwards. No operator changed, and a new one cannot get it wrong.

Of equal intervals PostgreSQL shows the first or the last that it met. That would depend on the plan, so
here the fields decide.

## One type, and its 292 years

Arrow's interval has nanoseconds, which end at 292 years. That looked ample, until the hours of a `sum` came
up: PostgreSQL never carries them into days, and 400,000 trips of 0 to 23 hours already have 525 years of
them. An error would have broken a query that worked before. Carrying into days would have changed
`extract(hour …)`. Holding microseconds in the field would have misled every Arrow client and DataFusion's
frames. So whole blocks of 106,751 days move to the days, and the three digits below a microsecond count
them. Arrow sees the right length, and we get PostgreSQL's fields back.

## The zone

1. **Send the session's zone to the workers** as a setting, and journal it for a takeover. Not built.
2. **Put the zone in every timestamp's type**, and let Arrow compute. Not built: Arrow fails on the hours
   that the clocks skip or repeat, and a file's column would have to be cast before its statistics are read.
3. **Write the zone into the plan**, as an argument of each call that needs it and as the type of the
   result's instants. Chosen. The protocol, the workers and the journal did not change, and the test of a
   takeover passed the first time that it ran.

The same pass replaces every cast of a time by ours, whoever put it there. A function hides a column's
statistics, so `at::date = '2024-03-10'` is then turned into bounds on `at`. The test overwrites all other
row groups with garbage.

`chrono-tz` has the rules, compiled in, so that nodes cannot disagree. The calendar's arithmetic is ours,
since dates reach the year 5,874,897 and `chrono` ends at 262,142.

## What it costs

`scripts/python -m benchmarks.times` gives a worker's processor time for each of 4 million rows. These are
two runs each on a busy machine, with our own code only lightly optimized and Arrow's fully, so they
understate us. The command should be run on a release build before anything is tuned.

| Nanoseconds a row | Before, `0e7f972` | After |
|---|---|---|
| A date against a constant | 2.5, 2.5 | 3.0, 2.5 |
| Group by a name and `extract(year …)` | 13.5, 12.7 | 11.8, 11.3 |
| Group by year and month | 18.5, 17.2 | 13.5, 12.8 |
| Group by `date_trunc('month', …)` | 19.8, 20.8 | 15.5, 15.5 |
| `day + 5 > due` | 5.5, 5.8 | 8.0, 7.0 |
| `began + interval '2 days' > ended` | 90.5, 92.3 | 15.8, 14.2 |
| `ended - began > interval '48 hours'` | 8.7, 9.0 | **20.0, 19.0** |
| `avg(ended - began)` | 4.2, 4.7 | **21.8, 23.0** |
| `max(ended - began)` | 5.0, 5.5 | **19.0, 19.5** |
| Text to `timestamp` | 63.5, 65.8 | 50.8, 45.7 |

A difference of timestamps costs two to five times what it did: it is split into days and hours, and then
put together again for its key. Comparing the microseconds directly would mend that, and is not built.
The first reader of text took about 190 ns a row, and got a short way for the usual form.

## What went wrong

- Our `date_part` and `date_trunc` were registered after DataFusion's, and still lost to them at random:
  copying a session's state registers each function again under its own name, also from an alias such as
  `datepart`. `percentile_cont` had had that fault all along. DataFusion's are now taken out first.
- A second fuzzer, of odd spellings and templates, found 20 differences of value in 14,000 cases where the
  first had found none: `allballs` has a zone, `epoch` ignores a time, and in `4:05 PM-8` PostgreSQL
  takes `PM-8` for the zone. The first is mended, and the other two are refused.
- `age` borrowed a month's days with a remainder, which is wrong when the days fill the month exactly.
- `generate_series` in `FROM` and `COPY … FROM` each evaluated times by a way of their own, in UTC. No
  fuzzer of expressions sees that. They were found by listing who calls Arrow's casts.
- A `RANGE` of days over instants is refused in a named zone. DataFusion finds its edges by Arrow's
  arithmetic, which has no answer in the hours when the clocks change.
