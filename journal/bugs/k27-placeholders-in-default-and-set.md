# k27: `DEFAULT $1` and `SET x = $1` were taken as text

**How it showed.** The default became the first parameter of each later `INSERT`.

**Cause.** Nothing looked for placeholders there.

**Fix.** Both are refused, as in PostgreSQL.

**Test.** `test_k27_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** Placeholders in a view, a `CHECK`, a computed column, a nested default and `SET TIME ZONE` were
refused. `CREATE TABLE AS` and `set_config` still take them.
