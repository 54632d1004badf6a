# sql48: a macro copied its arguments

**How it showed.** `'{"k":1}'::jsonb ? gen_random_uuid()::text` was true. `LIKE ANY`, `decode`, `div0`, `split`, `OVERLAPS` and comparisons
of rows drew a volatile operand anew at each use. Five nested calls of `add_months` were 54001.

**Cause.** An expansion pasted its argument wherever its body named it, as in q107.

**Fix.** Every expansion goes through `each_once`, which binds an argument that is read twice with `__let`. The binder copies it after all
if it cannot vary and has at most 24 nodes, so `lower(name) LIKE ANY (…)` keeps its plan. Otherwise typing makes the body a function
of its own, `Applied`. The branches of a `CASE` in it stay lazy.

**Not chosen.** A kernel for each macro mends only the known ones. A projection beneath would compute the argument for rows
that a guard leaves out, and a join's condition has no place for one. A body that stays a child of the call looks like a constant to other passes.

**Left.** No scalar call can share a value between an aggregate's filter and its key. So `ratio_to_report` of a volatile value is refused, and
`arg_max` and its kin test another draw for NULL than the one that they use. The constant bounds of a series in `FROM` are still copied.

**Test.** `tests/test_macros.py`.

**Cost.** Such a body is compiled for each batch, and no scan skips by it. It was not timed.
