# q62: as an Arrow decimal, a plain `numeric` has 20 decimals

**Shows.** Over Flight SQL and in an export to Parquet, 1 / 7e9 keeps 11 of its 19 digits, and an average above 10¹⁸ is 22003. One that would
keep fewer than 8 digits is 22003 too. PostgreSQL's protocol, the shell, CSV and stored tables have every digit.

**Cause.** Arrow and Parquet have no decimal with a scale for each value, and a stream's or a file's type is fixed before its
first row. In 38 digits no scale holds both of those values.

**Done.** `SET pivotwell.arrow_numeric = decimal256` keeps at least 16 digits of any value below 10³⁸ or fails, and `exact` keeps all. A cast to a wider
`numeric(p, s)` or to text does so for one column, also in an export.

**Tried.** 256 bits cannot be the default. DuckDB 1.5 refuses such an Arrow column, and reads it from Parquet as a double, so
every average would be lost to it. The type cannot wait for the first rows either, since a client needs its ticket, which
comes with the schema, to outlive its coordinator.

**Test.** `test_q62_…` in `tests/test_plain_numerics.py`, which holds it to the documented limit.

**Why no default can have every digit.** `avg` of a `bigint` column can be 1700000000000000001.5 in one group and 0.33333333333333333333 in
another. One scale for both takes 39 digits, so no choice from the query's types helps, however narrow its bounds. Text would hold them, but
every client that now computes with an average would get strings. To fail where a digit is dropped would refuse each product of two quotients, which is
answered today to 20 decimals.


## A stored value is no longer rounded in silence

A stored 0.1234567890123456789012345 left as 0.12345678901234567890, also into an export that was meant as a copy. The limit above stays, but it must not cost a stored digit unnoticed.

| Rule | Result |
|---|---|
| Never round | Refuses `price / 7 * 1.01` (22 decimals), `1 / 30000.0` (24) and any product of two quotients, which the docs promise to answer. |
| Round if 16 digits remain | Goes by the value, and so still rounds the stored one above. |
| Never round in exports, always over Flight SQL | Half a fix, and two rules to learn. |
| Round only a column that the query computes | Chosen. |

`session/request/rounding.rs` traces each column through the plan as written, before constants are folded, and marks those that may be rounded in their field's metadata. So the mark reaches workers that export, and a coordinator that takes the query over.
Whatever it cannot trace is refused, so its mistakes are errors and not lost digits. One showed at once: the binder makes a long product a call of `checked_mul`.

**Cost.** One more walk over each plan as written. A computed value that shares a column with a stored one, by `CASE` or `UNION`, is refused if it is too long. So is a long one that `CREATE TABLE AS` has stored. `v * 1` is rounded.

**Tests.** `tests/test_rounded_numerics.py`, over Flight SQL, into one file and into a folder.

**Second try.** About 100 queries went over Flight SQL and into a folder: set operations, grouping sets, renamed columns, `unnest`, lateral joins, materialized and recursive `WITH`, cursors, `EXECUTE` and parameters. None rounded a stored `numeric` against the rule, and the fuzzer of exports found nothing.
The rule has sharp edges, which are left. `v + id * 2` is a sum with a product, and is rounded. So is a float that is cast to `numeric`. `coalesce(price / 7 * 1.01, price)`, and a struct of a text and such a share, are refused though no stored digit is at stake.

## A whole factor computes nothing

A review of the known issues found that `v * sign` exported 20 of 25 stored decimals. A short value now carries the most decimals that it can have. A product with a whole
number has the other factor's origin, and one of two short values stays short while its decimals fit. So `v * 1`, `v + id * 2` and `v + 1.5 * 0.5` are refused, and `v * price` is still rounded.
