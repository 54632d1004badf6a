# q96: bits and `current_time` changed when they were stored

**How it showed.** `X'1f'` went into a column of text as `\x1f` for `00011111`, and `current_time` without its offset.
`CREATE TABLE AS SELECT current_time` dropped the zone.

**Cause.** Only the casts in a query looked at their marks ([q57](q57-bits-and-times-with-a-zone.md)), and not those of an `INSERT`.

**Fix.** Both use one function. A column of `time with time zone` is refused with 0A000 when a query makes it, as it was when declared.

**Test.** `test_q96_…` in `tests/bugs/test_statements.py`.

**Cost.** That `CREATE TABLE AS` needs a cast.

**Second try.** Bits as defaults, through `UNION` and into `char(n)`, and `current_time` into text, were stored as in PostgreSQL.
