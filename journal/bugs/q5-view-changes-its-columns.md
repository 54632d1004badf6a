# q5: a view changed its columns when its table was replaced

**How it showed.** After `CREATE OR REPLACE TABLE` with the columns in another order, `v (k, p, q) AS SELECT
*` showed `y` as `p`. It also gained columns.

**Cause.** A view was only text, so every `*` and name was resolved anew.

**Fix.** A view records the columns of each relation that it names, and is planned against those, in their
order (`crates/dialect/src/views/columns.rs`). A lost column stays in its place with a marking type, and the
view fails only if it needs it. A column may follow its table to another type of its kind, such as `integer`
to `numeric`. Any other change fails with `42804`. Views of earlier versions are held to the columns that
their tables have when a coordinator first starts.

`information_schema` and `pg_catalog` show the types that such a view has now.

**Tests.** `test_q5_…` in `tests/bugs/test_sql.py` and `tests/test_views.py`.

**Cost.** The catalog's table `views` has a new column, `reads`, so earlier versions do not open the catalog
afterwards.

**Second try.** `USING` and `NATURAL` joins, views of views, and replacements inside a transaction kept their
columns.
