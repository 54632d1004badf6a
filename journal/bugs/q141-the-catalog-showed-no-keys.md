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
