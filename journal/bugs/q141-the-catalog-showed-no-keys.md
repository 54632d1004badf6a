# q141: the catalog showed no key, and called every column nullable

**How it showed.** `information_schema` called a primary key nullable, and listed no constraint. Nor did `psql`, JDBC or SQLAlchemy see one.

**Cause.** `pg_catalog` was written before stored tables had rules, and was never given their layouts.

**Fix.** `pg_attribute`, `pg_attrdef`, `pg_constraint`, `pg_index` and the views over them show the layout. Tools find a key through its index, so each key
has one in `pg_class`. A layout did not say which key is primary, and now ends with that. In an older table it is the first key that allows no NULL.

JDBC subscripts `pg_index.indoption`, and SQLAlchemy splits it at spaces. So such a vector is a list inside a query, and text where it reaches the client.

**Cost.** Queries of those three tables used to be dropped before they were planned, whatever they said. Now they are planned, so a tool that asks in SQL
which is not understood gets an error, where it got no rows.

**Left.** A name given by `CONSTRAINT` and a key that is `NOT ENFORCED` are not stored. A default is shown as written, without PostgreSQL's casts.

**Tests.** `tests/clients/test_keys.py`, against PostgreSQL.

**Second try,** by a tester. 50 queries in the shapes that ODBC, Rails, Django, Sequelize, DBeaver and others send, written from memory: the tools themselves were not run. Eight of `psql`'s commands gave no error.

- ODBC's query for primary keys lists six tables with commas. The coordinator joined them as written, and ran out of its 1 GiB. Tables of `pg_catalog` are now ordered so that each has a condition with those before it (`catalog_joins.rs`).
- A vector counted from 1, in silence, behind brackets, a cast or an alias, in a slice and in `array_position`. `indkey = '1'` was an error, and DBeaver's `pg_stat_get_numscans` was missing. All are fixed.
- Left: `SELECT *` prints a vector as an array. `pg_index_column_has_property`, `pg_stat_user_indexes`, `tableoid` and `xmin` are missing, and `pg_get_indexdef` of each subscript in an `ARRAY(SELECT …)` is refused.

`tests/clients/test_key_queries.py` has each kind.

**Fix, of the wrong answers that were left.** A layout now ends with the names that `CONSTRAINT` gave its keys, and the catalog and Flight SQL show them. Older layouts are read without, and keep the default names.
A vector that reaches the client through a `*`, a renamed column or a `UNION` is found in the plan, and printed with spaces. The tests are `test_q141_…` in that file, and `q141_…` in the catalog.
The four missing pieces of the catalog are still clear errors.

**Second try,** by an independent test of this fix. It held, but a vector still prints as an array from a scalar subquery, or when it is renamed and cast to text.

**Fix, at the root.** A vector was known by its *name* in the text, and by a second search in the plan, so each new way to it was a new bug. It also counted from 1 under a column list, or through `generate_subscripts` in `FROM`.
Now the binder marks the columns of `pg_index`, and the mark follows them as that of a bit string does (`bind/vectors.rs`). Both searches are deleted.
The first build numbered JDBC's key columns from 0, since `_pg_expandarray` was made of `generate_subscripts`. The test through JDBC found that.

The four queries that failed are answered too. `generate_subscripts` in `FROM` had sent a query of the catalog to the workers, which lack its functions. The view, the function and `tableoid` were missing.

**Cost.** None was timed: it is one more look at each node that is bound. **Not built:** `xmin`, since a tool would take a constant one to mean that nothing has changed.
A vector that is cast to `int2[]` reaches the client without the `[0:1]=` before its items.

**Tests.** `test_q141_…` in `tests/clients/test_key_queries.py`.

**Second try,** with 100 statements that a tester had written, beside PostgreSQL. The fix had made a wrong answer: `CASE`, `coalesce` and their like took the mark of any operand,
so `(coalesce(ARRAY[7, 8], indkey::int2[]))[1]` was 8. A `UNION` took that of one side. And an empty array that was made of a vector had the bounds `[0:-1]`.
`CREATE TABLE AS` stored a vector as an array, whose subscripts were then off by one. It stores the text again.

**Fix.** A choice or a union keeps the mark only if all its lists that have items share it. Otherwise its subscripts and bounds are refused with 0A000, and all else is answered.
The right answer would need a lower bound in each value, which no array has here.

**Left.** Such an array equals a plain one of the same items, where PostgreSQL also compares the bounds.
