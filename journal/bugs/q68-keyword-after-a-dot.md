# q68: `q.user` was an unknown column

**How it showed.** It was 42703, and had worked before [the binder](../binder.md).

**Cause.** The parser reads `user` as a call, also after a dot. DataFusion's planner turned that back into a name, but
it no longer sees the tables.

**Fix.** A word after a dot is no keyword.

**Test.** `test_q68_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Nine reserved words after a dot held.
