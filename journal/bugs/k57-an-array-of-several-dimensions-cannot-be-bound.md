# k57: an array of several dimensions could not be bound

**How it showed.** `{{1,2},{3,4}}` was refused with 22P02, as text and in binary. Flight SQL refused a list of lists. A NULL
that was bound as an `int[]` could not be stored in an `int[][]`. And no such array could be read in binary, as asyncpg and JDBC do.

**Cause.** PostgreSQL's type of an array does not say how many dimensions it has, and ours does.

**Fix.** The value says it. It is bound as the `ARRAY` of arrays that it would be written as. A client is told the same type
for any number of dimensions, so its description holds. An array that is NULL or empty fits a column of any. In binary
format only a list of lists that are NULL or differ in length is still refused, since the format has no form for it.

**Tests.** `test_k57_…` in `tests/bugs/test_parameters.py` and `test_drivers.py`, and `tests/clients/Edges.java`.

**Cost.** None. As with a constant, two subscripts need a cast to `int[][]`, and a column takes only its own number of dimensions.

**Second try.** 259 cases for k56 to k60 were held against PostgreSQL, and none had a wrong answer. An array of two dimensions
is refused beside one of one, as in `a <@ $1`.
