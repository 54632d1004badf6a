# q79: `GROUP BY` a primary key did not decide the other columns

**How it showed.** `SELECT id, name, count(*) FROM p JOIN t … GROUP BY p.id` was 42803. PostgreSQL answers if `id` is the
primary key.

**Cause.** A table's keys are in its manifest, and the process that plans a query was sent only its definition.

**Fix.** The keys travel with the pinned table, and the binder adds the columns that they decide to the `GROUP BY`. Only keys that
writes enforce and that have no NULL count, so one that is `NOT ENFORCED` is still 42803: its rows could have two names.

**Test.** `test_q79_…` in `tests/bugs/test_statements.py`.

**Cost.** Pinning a table looks up its layout, which the coordinator holds in memory.

**Second try.** Thirty statements with keys of one and two columns, outer joins, `USING`, renamed columns, `WITH` queries of the same name and grouping sets were answered or refused as in PostgreSQL.
