# How do warnings and everyday SQL fare on blind sets?

Both aims were missed. No answer was silently wrong.

[`benchmarks/blind`](../benchmarks/blind) was model-written and model-labelled without sight of the
source or dialect, committed, then run on `8c0ded8f` with two workers. DuckDB confirmed each join's
repeats. Expected answers come from PostgreSQL 15, DuckDB or, for 42, manuals as remembered. Five
check only a word.

## Double counts

17 of 20 were caught (aim: 18), with one false alarm in 20 (aim: at most one).

- Missed, 4: `sum(weight_kg * price_per_kg)` without the rate's dates.
- Missed, 14: a discounted price over overlapping contracts.
- Missed, 8: plain `sum(price)`, joined to vehicles by carrier, beside `count(DISTINCT vehicle_id)`.
- False alarm, 33: `avg(distance_km)` per shipment.

Causes were not traced. Both 4 and 14 multiply columns from both sides.

## Statements

170 of 200 ran: 85% (aim: 95%).

| Habit | Right | Refused |
|---|---|---|
| PostgreSQL | 131/134 | `serial`, `CREATE TABLE (LIKE …)`, `SELECT INTO` |
| Trino | 17/21 | `date_format`, `contains` on arrays, `element_at`, `regexp_extract` |
| Snowflake | 13/15 | `to_varchar`, `json:path` |
| Spark | 2/11 | two-argument `datediff`, `date_format`, `explode`, `size`, `sort_array`, `get_json_object`, `RLIKE`, `named_struct(…).x`, `LATERAL VIEW` |
| BigQuery | 2/10 | `date_diff`, `date_sub`, `format_date`, `date_trunc(d, MONTH)`, `safe_divide`, `INT64`, `json_value`, `regexp_contains` |
| DuckDB | 5/9 | `FROM t WHERE`, list comprehensions, `{…}.y`, `SUMMARIZE` |

Only each statement's first error is seen.

### What stands in the way

The set gave the same 170 again with `f2e18eab`. Of the 30 refusals, 17 are in the habits of Spark and BigQuery, from which we have borrowed nothing. Without those two, 166 of 179 run, which is 93%.

Some names cannot be added under [our rule](borrowed-sql.md) that a name with two meanings is refused. `date_format` takes other patterns in Trino than in Spark, and `regexp_extract` and `element_at` differ between engines too.
That is four statements. The other 26 have nearly as many causes, each a function or a form of its own, such as `serial`, `SELECT INTO` or `safe_divide`. Adding just those would pass this set, and say little of the next.
What would help is to take over a whole dialect at a time, beside that engine as its referee.
