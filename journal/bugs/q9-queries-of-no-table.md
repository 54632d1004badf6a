# q9: queries of no table were sorted wrongly

**Showed.** Over `VALUES`, a column that an outer join pads was taken for a constant and not sorted by, and
windows were reversed.

**Cause.** They ran through DataFusion's physical optimizer, which workers never use.

**Fix.** `compile/local.rs` runs them under the workers' rules: no optimizer, a wall between any two operators
that hides what each believes, and our own windows.

**Tests.** `test_q9_a_query_of_no_table_is_as_right_as_any_other`.

**Second try.** Thirteen queries of no table, with windows, full joins, ordered aggregates, cubes and a
recursion, agreed with PostgreSQL.
