# q37: `char(n)` became plain text

**How it showed.** `coalesce(c, c) = 'a '` was false, a join with a `varchar` lost rows, and clients got no padding.

**Cause.** The width is metadata of a field, which only columns and casts had. A `varchar` could not be told from
`text`.

**Fix.** Choices, `min`, `max`, the windows that pick a value and `CREATE TABLE AS` keep the width. A `varchar` is
marked too, and loses its last spaces beside a `char(n)`. A result is padded last of all.

**Test.** `test_q37_…` in `tests/bugs/test_sql.py`.

**Cost.** Clients and `COPY … TO` get the spaces now, and the type is `bpchar`. A `varchar` column of a table that an earlier version made has no
mark, and compares as `text`.

**Second try.** Choices, set operations, `VALUES`, windows, joins, subqueries and stored columns of several widths lost their
spaces, and a recursive step lost the type: q55.
