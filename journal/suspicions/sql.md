# SQL: what had only been suspected

| Suspicion | Verdict |
|---|---|
| q9 also reaches joins of system tables. | They do take the same path, and its fix covers them. Sorts and groups by a padded constant, and windows in two directions, over `information_schema` and `pg_attribute` had PostgreSQL's rows. |
| `SELECT g AS p, g AS q … GROUP BY p, ROLLUP (q)` does not null `q`. | Mended by [the binder](../binder.md). It, `CUBE`, `GROUPING SETS`, positions and computed items had PostgreSQL's rows. |

## The differences that the documents admit

Each line of [the list](../../docs/dialect.md#where-it-differs-from-postgresql) that is not about `numeric` was tried against
PostgreSQL 15.

| Difference | Verdict |
|---|---|
| `char(n)` beside another width, arrays of arrays, bits, `current_time` | They changed values: q55, q56 and q57. |
| Errors of rows that are not asked for, and errors that go unraised | q49 and q53. An `avg` of intervals whose sum would overflow is the true average. |
| `clock_timestamp()` for each batch | 1,000 rows had one time. It is read for each row now. |
| The sign of a zero, which of equal intervals | The values are equal, and SQL does not say which is shown. |
| `cbrt`, sums of floats, `extract(julian …)` | Ours is the nearer value, or has every digit that a microsecond needs. |
| Order and case of text | PostgreSQL's depend on its locale. |
| Calls that PostgreSQL lacks, ragged `array_agg`, a `time` with a `T` | A value where PostgreSQL has an error. No value differs. |
| Another SQLSTATE for a date that is wrong twice | An error either way. |
