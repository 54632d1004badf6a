# A second try of undoing

Someone who wrote none of it tried [time travel](time-travel.md) and the changes of columns as a user, for about twenty minutes. The program was an unoptimised
build of `98331bcd`, with a retention of a day. The tests are in `tests/bugs/test_undoing.py`.

## Found

| What | Cause | Cure |
|---|---|---|
| After renames and a rewriting `ALTER`, `RESTORE` puts a column's grants and views on another column. So does a column that was dropped and added again. | `changes_to_follow` matches by name when the table's id has changed. A rewrite changes that id, and keeps the columns' ids. | It matches by the columns' ids within a [lineage](time-travel.md#restoring). |
| A grant on a column reads the earlier column of that name from before a `CREATE OR REPLACE`, even one that had been dropped. `RESTORE` and `UNDROP` hand it over too. | A replacement numbers its columns from the start again, so `same_columns` takes them for the same. `UNDROP` compares only names. | A replacement begins a new lineage, and no grant on a column crosses from one to another. |
| A `COPY … FROM STDIN` of two rows fails with 40001 if its table is altered meanwhile, after 100 tries in about a minute. | Each try compares the table with the version at which the upload began. | It now fails at once. To succeed, it would have to keep the upload's columns by id, which is not built. |
| Beside `ADD COLUMN` an `UPDATE` can crash its process, and beside `DROP COLUMN` it can fail with 42703. Together that was 8 of 226. | `with_old_rows` compares the tables' ids, and names the newer columns by their older positions. | It compares `version()`. |

The last looked as if it could write values into the wrong columns, when one statement drops a column and adds another. In about 780 updates beside such
statements it never did: the versions are compared again after planning. The `COPY` was first taken for an endless loop, since four of them ran in a row.

## What held

| Tried | How much |
|---|---|
| Random inserts, updates, merges, deletes, changes of columns, `CLUSTER BY`, `ANALYZE`, `VACUUM`, restores, undrops and transactions, against a model of the rows. Filters, joins, extremes and prepared lookups read the present and the past. | 21 runs of 45 steps. Another stopped at a clear refusal of a second default that is a date. |
| Inserts, updates, `ALTER`s and reads of the past, while two workers and twice the coordinator were killed | 1,011 inserts and 380 updates, each there once. All 148 versions read the same afterwards. |
| `VACUUM`, with a search of the files and the catalog's tables for the erased value | 12 orders of drops, rewrites and transactions |
| Joins and lookups on widened, renamed and dropped columns of a clustered table | 150,000 rows |
| Swapping, widening and restoring columns in files from `2a11e0a`, and undoing a delete just after an upgrade | One table each |
| `CHECK` in each kind of write, materialized views, keys, and transactions that meet an `ALTER` | By hand |
| Delta tables that `deltalake` wrote, changed, compacted and restored, compared with its own reader | Six types, five of them also as partitions |
| Malformed JSON lines | Five files, each refused clearly |

Iceberg's equality deletes, Delta's deletion vectors, well-formed JSON lines, full disks and a catalog in PostgreSQL were not tried.
