# k55: a `FETCH` that was read in part moved its cursor too little

**How it showed.** In the console, which shows 1,000 rows, `FETCH 2000 c; FETCH 1 c` gave row 1,002. asyncpg's
`fetchrow` of a `FETCH` does the like.

**Cause.** A `FETCH` took its rows from the cursor only as its client read them.

**Fix.** The cursor knows how many rows its last `FETCH` has left, and the next one passes over them first.

**Tests.** `test_k55_…` in `tests/bugs/test_drivers.py`.

**Cost.** To go on reading an earlier `FETCH` after a later one has run is an error, where PostgreSQL has kept its rows.

**Second try.** Ten `FETCH`es and `MOVE`s in a row, of which asyncpg read one row each, gave PostgreSQL's rows, also with
counts of 0 and past the end.
