# A second reading of the united program

By someone who wrote none of the merge. The machine's load was 45 to 170 on 32 cores, so no time here means anything.

## The first reproductions of the bugs of 3936fd77

308 of 313 pass at `bbff8198`. The other five fail at `18898b89` too, with the same errors: both tests of k77 and of ops12, and the control of ops4.
led11, which failed there at times, passed. At `482d4eb4`, with 24 processes, 307 passed: those five failed, and so did led11.

## Four ways to lose rows, all mended

A transaction reads a table, another adds a row, and the first drops, empties or replaces the table. 743 such cases combined 23 kinds of read, 10 changes by the other,
13 statements in between and 7 endings. Half went through a gateway. 58 were refused at the read, with 0A000. **101 lost the row.** After `53bc7062`, none does.

| Cases | How | Cause | Now |
|--:|---|---|---|
| 34 | `SELECT sum(n) FROM t`, and later an `UPDATE`, a rename, or a copy of some of its rows | Any write that touched the table stood in for a query of one short row. `18898b89` had that too. | Only a write that takes all rows into another table does. |
| 55 | `… RETURNING`, and then `ROLLBACK TO` | The note of the read was undone with the write, but the client kept the rows. | It is noted as a query's. |
| 7 | The other alters the table and renames it | It had a new id and a new name, so no note matched. | If a table that was read is gone, no table that has changed since may be dropped. |
| 5 | A write reads `t`, the other puts a new table under that name, and the first renames `t` before the drop | The rename ended the premise on the name. | A write's read keeps the name that others knew. |

The cost is a 40001 in some harmless cases: after a count and a concurrent insert, an `ALTER TABLE` of that table, or a filtered copy of it and a drop.
The tests are in `tests/bugs/test_confirmations.py`, from `test_a_read_of_some_rows_…` on. 14 of the new cases fail without the fix.

**Still so, by the documented rule:** a whole read, even a count, stands in for an earlier sum.

## Writes beside faults

Six clients each kept a model of their own rows in two shared tables, one with a key. They sent single and batched inserts, `COPY FROM STDIN`, `UPDATE`, `DELETE`, `MERGE`,
upserts, and moves of rows between the tables, and all raised one counter. Three went through a gateway. Every read and every count of rows was compared with the model.
A seventh ran `VACUUM`, `CLUSTER BY`, replacements, swaps, renames, `SET SCHEMA` and changes of columns. Five workers, two coordinators and the gateway were killed, and all but the
gateway paused for up to 14 s. A worker retired in three runs. The catalog was replaced by any earlier backup and recovered, with all nodes restarted or with only the coordinators.

| Program | Catalog | Confirmed | In doubt | Reads | Faults, backups and retirements | Of those, lost catalogs | Wrong |
|---|---|--:|--:|--:|--:|--:|--:|
| `bbff8198` | SQLite | 3,049 | 25 | 814 | 27 | 4 | 0 |
| `bbff8198` | PostgreSQL | 5,076 | 24 | 1,340 | 28 | 5 | 0 |
| With the fix above, unoptimized | SQLite | 2,112 | 21 | 549 | 19 | 4 | 0 |
| `3361745e` | PostgreSQL | 1,491 | 32 | 412 | 12 | 6 | 0 |

One client also changed a set of tables at random, between backups and 55 restores. After `RECOVER` all had to be as last confirmed, and after `ACCEPT` as in the backup.
23 of the restores were in runs with more trouble: an emptied disk, late workers, a retirement, coordinators killed near the recovery, a second loss, or backups of the stale catalog.
No row was wrong. A transaction that stayed open at the gateway across a restore could never drop a row that it had missed.

Two first runs reported wrong rows. The model was wrong: Python's `%` of a negative key is not SQL's. The same seeds then held.
One run ended in its tenth round, when the script failed to move a write-ahead log that had just vanished. Who had removed it was not found out.

**No way to lose rows by a recovery was found**, though some were once known. That is no proof that they are gone.

## The demo and the scale benchmark

`pivotwell demo` passes at `bbff8198` and `3361745e`. `scripts/demo` passes from a fresh clone of `482d4eb4`, with the dependencies already built.

The scale benchmark ran on 16 local workers at scale 1, with kills and pauses in the steps that ask for them. 16 of 17 steps passed. `thrash` failed,
since its filter left no row below a scale of 1.25. It passes now. `machines` was not run: it needs a host for each worker.

## Tests that have changed

Every hunk was read in which a test, the harness or the simulator has lost a line that neither line had itself removed, up to `3361745e` and the loading changes after it.
The names of all tests were compared too: 26 are gone. Those that one line had itself renamed or replaced got only a glance, and the rest are below. None was restored.

| Change | Verdict |
|---|---|
| `stranded`, `_lose_a_file`, the busy reader's padding, `test_sto1_…`, the stories' copiers | As strict. They only make their scenes certain. No drain now meets an unread answer of over 256 MiB. |
| `test_profile.py` allows 50% between two clocks, and not 9% | **Looser, on purpose.** The 9% is in `benchmarks.profile_accuracy`, which the suite does not run, and the sums are tested on given readings. |
| A reader waits three times its work, and not once. An exclusion ends after a commit, and not after a minute. | The lines disagreed. Each new story pins the chosen rule from both sides. The deadlines of `n14`, `rec12`, `run11` and `run12` stand. |
| The two unit tests of `Complaints` | Gone with their part. Stories of late holders make their claims. |
| The ledger no longer checks that each unattended output is lost | The set is now a superset, which its users filter. The half that prevents a hang stays. |
| `test_arrow_jdbc_values.py` | **Weaker for users than `b99ac9aa`:** two tests that expected a refusal are expected failures, as the rule of `18898b89` was kept. |
| 42501 for 40001, 28000 for 42501, 42P01 and 23505 for 0A000 | As strict. |
| Marks of known issues that were removed | Stricter. The long tests of n19 and n21, which the suite leaves out, passed once. |

## The rules that the new paths bypassed

Each of the 24 has a test, named in the files beside this one. Only their existence was checked, and not that each fails without its rule.

- Half of one has none: that a NUL which an earlier version stored outlasts `UPDATE`, `ALTER TABLE` and a compaction.
- Two have only the released line's tests, which now run through the new code: deleting only after a proof (sto2, gap2), and a takeover's files (led11).

## Not checked

Flight SQL, users and rights under faults. Cut networks, zones, full disks, and a failover of PostgreSQL. Whether the inserts above were gathered, which
`tests/checker/writes/loads.py` does check. The scripts of these runs are not in the repository.
