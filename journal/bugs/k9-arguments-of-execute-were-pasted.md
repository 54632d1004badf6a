# k9: the arguments of `EXECUTE` were pasted in as SQL

**How it showed.** `random()` was drawn for each use, `varchar(3)` cut its value, `2` became a position in
`ORDER BY`, and a name became a column.

**Cause.** Their text took the place of each placeholder.

**Fix.** `PREPARE` settles each parameter's type, without modifiers. `EXECUTE` computes its arguments in one
small query, and binds the values as any others. The kind of value that was an expression is gone.

**Test.** `test_k9_…` in `tests/bugs/test_clients.py` and `test_parameters.py`.

**Cost.** An `EXECUTE` with arguments runs one more query on the coordinator. An argument cannot be a struct
or a nested array.

**Second try.** Arguments that round, overflow, are NULL or are `now()` gave PostgreSQL's results. A subquery, and `true` for an
`int`, are accepted where PostgreSQL refuses them.
