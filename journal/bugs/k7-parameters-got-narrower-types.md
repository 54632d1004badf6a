# k7: a parameter got a narrower type than in PostgreSQL

**How it showed.** Used as a timestamp and then cast to a date, it lost its time in both places. Beside
`sum(real)` it was a double. A declared text was read as an array.

**Cause.** The plan was walked from the top, so the last use won, and the types were DataFusion's provisional
ones.

**Fix.** Each use is planned under a name of its own, and gets its type while the dialect types the plan
(`dialect/src/typing/parameters.rs`). The first use in PostgreSQL's order decides. A text that is stored in
columns of different types is read anew for each, and describing it fails with 42P08. A declared text stays a
text beside `||`.

**Test.** `test_k7_…` in `tests/bugs/test_clients.py` and `test_parameters.py`, which compares types and rows
with PostgreSQL.

**Cost.** A statement with untyped parameters is typed once more.

**Second try.** About 340 statements were run by psycopg and asyncpg beside PostgreSQL. That found k36, and k37
and k38, which worked before.
