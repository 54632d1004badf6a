# A binder of our own

DataFusion's SQL planner resolved the names of a query, and we corrected it before and after: aliases were renamed so that it
would not prefer them, marker joins told it which columns `USING` shares, and a statement that failed was planned twice more
under other names. Each patch covered the cases that someone had met. A comparison of whole statements with PostgreSQL found
fifteen bugs beside them.

Now `crates/dialect/src/bind` builds the plan of a query itself. It keeps a stack of scopes, looks names up by PostgreSQL's
rules, and matches keys and calls as expressions, never by their printed names. DataFusion's planner still plans one table,
and one expression at a time, in which each name and subquery has been replaced by a column of a made-up row.

`syntax/using.rs`, `syntax/scopes.rs`, the renaming of tables and the doubled casts in `VALUES` are gone.

Some errors have PostgreSQL's SQLSTATE now, where they had 42000: 42P10, 42803, 42P20 and 42601.
