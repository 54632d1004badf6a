# pol5: an Iceberg table that was renamed onto a known name took that name's rights

**Found by** an independent test of row policies.

**How it showed.** `t` had a policy, and `u` had none. Another program dropped `u` and renamed `t` to `u`. Its readers saw every row.

**Cause.** An attached table was known only by its name.

**Fix.** Its definition has its UUID, and each query, write and refresh compares that with the catalog's. If they differ, the table here is replaced, so its id
changes and the statement resolves its names and rights again. The owner, the grants and the policies come from:

| The UUID is | The name gets |
|---|---|
| That of a table here, which its catalog no longer has under its name | That table's. The two entries swap their rights, so a swap of names loses neither's. |
| That of a table which still has its name, as when a catalog is attached twice | The same as an unknown one |
| Unknown | The default privileges. The name's policies stay, and if it has none, it is closed like any new table. |

A refresh that drops a table which lacks a default grant first asks for all UUIDs. Otherwise the table could be found under a known name only later, and get that grant.

**Not chosen.** To move the entry would take the views along, which then read `t_backup` after each of dbt's swaps. To let an unknown table keep the name's grants
is kinder to a nightly drop and create, but a table that a refresh had dropped in between would take them. To copy rights where they are now swapped lost those of
the second of two swapped tables.

**Cost.** A table that is dropped and made again loses grants that are no defaults, as in PostgreSQL. If a refresh sees the temporary table of a swap, the name
gets that table's rights, and so is closed until its owner gives it a policy again. The record of an Iceberg table has one more field, which an older one reads as "by name".

**Tests.** `test_pol5_…` in `tests/bugs/test_policies.py`, and the last test of `tests/lake/test_attached.py`.
