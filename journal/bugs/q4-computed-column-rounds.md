# q4: a column that `CREATE TABLE AS` computed rounded later rows

**How it showed.** After `AS SELECT 0.0`, 0.75 was stored as 0.8. A plain `numeric` stored 1e-25 as 0, and `numeric(5,
-2)` stored 1250. The same was found as s17.

**Cause.** The Arrow scale of a column was taken for a declared one.

**Fix.** The layout records how each column rounds. A computed column has room for 38 digits, and it and a plain
`numeric` fail with 22003 where they would round. A copied column or a cast keeps its declaration.

**Test.** `test_q4_…` in `tests/bugs/test_sql.py`, and `test_s17_…` in `test_storage.py`.

**Cost.** A table's layout in the catalog has one more part at its end. Older layouts are read without it. A value with
more decimals than a computed column has is refused, where PostgreSQL stores it. Such a column takes 16 bytes a value
before compression. Tables of earlier versions do not know that a column was computed, and still round.

**Tried and left.** Storing every computed column as a plain `numeric` was considered. It would limit sums to 18 digits,
and print 7.50 as 7.5.

**Second try.** Quotients, averages and floats went into plain and computed columns. Only the refusal of more decimals
differed (q50).

The refusals ended with [q50](q50-a-computed-column-refuses-more-decimals.md), which also mended arrays, structs and maps. A negative scale inside an array failed while it was written, and is now refused as unsupported.

**Second try.** Twenty shapes of `CREATE TABLE AS`, with views, `WITH`, `LATERAL`, grouping sets and recursion, took a longer value. The items of `unnest` and a column of `USING` rounded it (q89). A column that is copied through `LATERAL`, `nullif`, a subscript or `ARRAY(…)` keeps more decimals than in PostgreSQL.

**What is left has no fix.** It is a column that `0e7f972` or `2a11e0a` computed. Their `Creation::define` kept a column's name and its Arrow type, in the same way for a list of columns and for a query.
So `(x numeric(2, 1))`, which must round 0.75, and a computed column of that precision and scale, which must not, are the same record.

| Option | Why not |
|---|---|
| Keep or refuse the digits in all such tables | Each declared `numeric(10, 2)` of theirs would stop rounding, which they all promise. The tests of upgrades insert 1.005 into one. |
| Tell by the revision of the first file | The revision that made the table is not stored, and a merge replaces the file. Nor would it tell a computed column from a copied one. |
| Read the statement in the history | That ends after 30 days, and the tables that it read may be gone. A column's type would depend on the day of the upgrade. |

Such a column acts as the `numeric(p, s)` that the catalog shows for it. `CREATE OR REPLACE TABLE t AS SELECT x::numeric AS x … FROM t` frees it. `test_q4_…` in `tests/upgrades/test_versions.py` show both.
