# f22: milliseconds matched a finer constant

**How it showed.** 1 ms was `IS NOT DISTINCT FROM '….0012'`, and `array_position` found it.

**Cause.** `keep_fraction` knew six operators, and a quoted constant beside an array took the unit of its
items.

**Fix.** It knows the other two. `for_quoted` gives a constant microseconds beside any coarser time, which
also replaces the special case in `holding_constants`.

**Test.** `test_f22_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** 15 forms, among them `IN`, `nullif`, `greatest`, rows and `@>`, on timestamps and times of
milliseconds. None matched the finer constant.

**Third try.** 20 more forms on seven kinds of coarse values. `UNION` cut a quoted constant to a time of milliseconds,
and now uses `for_quoted` too.
