# q30: a row that the query never asked for raised an error

**How it showed.** A division by zero came from behind `AS MATERIALIZED`, and from the rows of a subquery that match no
outer row.

**Cause.** The word was dropped. A subquery's items were computed for all of its rows, before its join.

**Fix.** A materialized query gets the mark of those that are computed once, past which nothing moves. A subquery that
divides by a column, reads text as another type, or takes a root or a logarithm is first joined to the distinct outer
values.

**Test.** `test_q30_…` in `tests/bugs/test_sql.py`.

**Cost.** No predicate is pushed into a materialized query, as in PostgreSQL. Such a subquery has one more join, and
reads its outer rows twice, and keeps the joined rows. Not timed.

**Second try.** Overflows, other functions and the subquery's own conditions still failed: q53.
