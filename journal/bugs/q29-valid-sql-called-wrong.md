# q29: three valid statements were called wrong

**How it showed.** `unnest` beside an unselected sort key was 42703, `IN ((SELECT …), 10)` 42601, and `VALUES` with one
`char(3)` cell 42000.

**Cause.** DataFusion adds no sort key through an `Unnest`, and compares the metadata of cells. The parser took
`((SELECT` for one subquery.

**Fix.** [The binder](../binder.md) builds the sort and `VALUES`. After `IN ((` a subquery is tried, and then a list.

**Test.** `test_q29_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Lists that begin with a subquery, unions in brackets after `IN`, and `VALUES` of mixed text held. A
union of two queries in brackets is still a syntax error as a value or after `ANY`.
