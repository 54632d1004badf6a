# x9: a new user owned the queries and answers of an earlier user of that name

**How it showed.** After `DROP USER` and `CREATE USER`, the new one saw the old one's history, and read an
answer whose ticket was left open.

**Cause.** Ownership went by name. `DROP USER` ended only the statements of open sessions.

**Fix.** Queries, answers and sessions have an `Owner`: a name and an account's id, which is never used again.
The statements that a closed session leaves behind are ended with their user too. A query that an earlier
version recorded belongs to whoever has its user's name when the catalog is first opened.

**Tests.** `test_x9_…` in `tests/bugs/test_security.py`.

**Cost.** The history has a new column, the catalog a new table, and the coordinators' news a new field. A
user no longer sees what was run under their name before the first user was made.

**Second try.** A namesake at another coordinator saw no query and no session of the earlier user.
