# q84: a guarded subquery's own reference is taken for an outer one (open)

**How it shows.** `coalesce(a, (SELECT count(*) FROM u t JOIN LATERAL generate_series(1, t.b) …)) FROM t` is wrong, and the subquery
alone is right. The fuzzer of statements found it once in 50,000. Another alias for the inner table avoids it.

**Cause, not confirmed.** `guards.rs` finds a subquery's outer references by their names. The binder numbers its tables only if a
reference passes a table of its name, and not if one of that name lies further out.

**To try.** Have `refer` in `bind/scope.rs` set `is_captured` in that case too.

**Test.** `test_q84_…` in `tests/bugs/test_statements.py`.
