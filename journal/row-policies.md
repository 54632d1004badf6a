# How do row policies hide rows?

A table whose policies bind a user is resolved as a view of itself, behind the barrier that hiding views have. So errors,
plans, counts and pivots are concealed by the code that `tests/test_non_interference.py` already held to account, and that test
now has two tables under policies. A filter added by the optimizer would have needed all of that a second time.

- **Writes** plan the same condition as a verdict over the rows that they propose, and fail with `42501`. `test_policies.py` compares
  some forty statements of two users with PostgreSQL.
- **Old rows** are held to today's policies. Otherwise tightening a policy would hide nothing for as long as the table is retained.
- **`UPDATE` and `DELETE`** find only rows that `SELECT` would, even with no `WHERE`. PostgreSQL's count of changed rows tells of the others.
- **Rewrites** by an owner who is bound, such as `ADD PRIMARY KEY` and `RESTORE`, read past the policies, or they would lose rows.

A unique key still tells whoever may insert that a hidden row has it, as in PostgreSQL.

A role's name is no secret from a user who can `GRANT`. But `has_table_privilege`, `pg_has_role` and their like now know only the roles that the user acts for, sees as an owner,
or finds among the grants of their own objects. They answer for any other as for one that does not exist.

An attached table that gained a second name while its catalog denied the first was taken for renamed. When the first name could be read again, it got the default privileges, which undid a `REVOKE`.
A 403 cannot be told from a missing name, so a name now remembers the UUID that left it, and keeps its rights if that table comes back. [A second reader](second-reading-of-the-checkers.md) found it.
