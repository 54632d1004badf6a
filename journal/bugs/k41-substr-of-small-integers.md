# k41: `substr` refuses the integers that psycopg binds

**How it showed.** `substr(name, %s, %s)` with 2 and 1 gives an internal error of DataFusion's. It is no new
bug.

**Cause.** Not traced. psycopg binds small numbers as `smallint`.

**Open.** No fix has been tried.

**Test.** `test_k41_…` in `tests/bugs/test_second_tries.py`.
