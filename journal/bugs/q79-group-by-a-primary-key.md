# q79: `GROUP BY` a primary key does not decide the other columns (open)

**How it shows.** `SELECT id, name, count(*) FROM p JOIN t … GROUP BY p.id` is 42803. PostgreSQL answers if `id` is the
primary key. Naming the other columns in `GROUP BY` gives the answer.

**Cause.** The binder adds the columns that the keys decide, as far as a plan's schema knows of them. A table's keys are in its
manifest, and the process that plans a query is sent only its definition.

**Tried.** Nothing in code. The keys would have to travel with the pinned table, and be its provider's `constraints`.

**Test.** `test_q79_…` in `tests/bugs/test_statements.py`.
