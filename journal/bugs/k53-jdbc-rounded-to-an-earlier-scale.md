# k53: JDBC rounded a numeric to the scale of an earlier run

**How it showed.** `SELECT ?` was run six times with 1, and then with 1.25, for which `getObject` gave 1. So it did for
a column of a table that was replaced with more decimals, if the query had any parameter.

**Cause.** The driver stops asking for descriptions, and rounds to the scale in the last that it got. We described a
parameter's column with the scale of its value. For that reason k3's fix held no statement with parameters to its
modifiers.

**Fix.** With parameters, only a column that has its type from a table or a written cast is described with a precision
and a scale. Every statement is held to those that it was described with.

**Tests.** `test_k53_…` in `tests/clients/test_jdbc.py`.

**Cost.** A computed numeric of a query with parameters has no precision in its description, as in PostgreSQL.

**Second try.** 18 forms of a computed `numeric` were run with values of four scales. No value had more decimals than its
description, and all were PostgreSQL's.
