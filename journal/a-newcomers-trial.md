# Can a newcomer work from the manual alone?

The manual had just been rewritten as one page for each task, and its examples ran in a test. That shows that they run, and not that a stranger can finish a job with them.

**The newcomer was a model**, not a person. It had not seen the project, and read only the README, the pages that its tasks needed, and the text of `scripts/package`.
It read those pages before it typed anything, which a person would not do, and it knew PostgreSQL well. So its times say little about a person's, and it will have passed over gaps that stop others.

It packaged a release build of `f2e18eab`, installed the wheel into a fresh virtual environment, and followed the manual of `648b57ca`. Clusters had one to four workers on four cores, and at most three million rows in a table.
Times are rough, from a busy machine, and leave out the reading. Tasks that ran in one script share a time.

## The tasks

| Task | From the manual alone? | Time | What was missing |
|---|---|---|---|
| Package, install, run the demo | No | 100 s | Only the script's text said how to package a program that is already built. |
| 1. Load a spreadsheet's CSV, and set bad rows aside | Partly | 1 min for 1 to 3 | Decimal commas. `NULL 'n/a'`, as advised, sent rows with an empty amount to the rejects. Nothing said that `REJECTS` takes values of the wrong type, or works with `\copy`. |
| 2. Query Parquet, and export by partition | Yes | | Nothing. The export's sum equalled the source's, and pyarrow read it. |
| 3. See why a join was slow, and its pivots | Yes | | The profile says *slice* and *slot*, which only the design defined. Nothing said where to start in its 63 lines. |
| 4. Get a data frame | No | 20 s | `.to_pandas()` failed, since the wheel does not install pandas. Numerics came as `Decimal` objects. |
| 5. TLS, a first user, a read-only group | Mostly | 30 s for 5 to 7 | No step made `password.txt`. A certificate for `localhost` failed for `127.0.0.1`. The group could not read a table that was made after `GRANT … ON ALL TABLES`. `--public` was not tried. |
| 6. One region's rows for an analyst | Mostly | | The example made no member and no row in `staff`. The read-only group then saw no rows, and an administrator's view showed the analyst all regions. Both are as in PostgreSQL, and neither was said. |
| 7. Undo a `DELETE` and a `DROP` | Yes | | `RESTORE TABLE` also took back a later insert, and the page gave no other way. |
| 8. Back up three workers, destroy them, restore on two | Yes | 1 min for 8 and 9 | Counts, a sum, users and the policy came back. On "any number of workers", one, writes failed with 53000. |
| 9. Add a worker, and retire one | Partly | | After retiring `worker-0` of three, `--workers 2` started the retired worker and left out a live one, so writes failed with 53000. |
| 10. Two shares; park and resume | Mostly | 2 min | Weights of 4 and 1 got 19.7 and 5.2 processor seconds. A user could resume a query that an administrator had parked. The shell did not show the promised warning. |

No row was lost, and no answer that was compared was wrong.

## What was rewritten

Each gap in the table now has a sentence or an example on its page, checked on the program.

These sentences could not be understood at a first reading, and were reworded from the pages and tests that they describe:

- In the README: "92% of the efficiency of 16", and "or one of only two workers or zones".
- In `sharing.md`: "a user's own weight applies within that group".
- In the known issues: "the first rounds, and grouping sets can miscount the second", a file taken "for a mark", "a hiding view", a join that "keeps its written place", and connections that "share one pass".

The known issues remain the hardest page. The entries on trials with `--adopt`, on Go's `tx.Stmt` and on ADBC's change to autocommit were not understood either. They were left, because the newcomer could not check a new wording.

## Bugs

Each has an expected failure in `tests/bugs/test_messages.py`. The first two were known before the trial. None is fixed.

| Id | How it shows |
|---|---|
| n55 | `SELECT 'a' COLLATE "de_DE"` is refused with DataFusion's debug dump of the syntax tree. |
| n56 | The shell takes the `jsonb` operator `?` for a parameter, and the syntax error names a `$1` that nobody typed. |
| n57 | With `NULL 'n/a'`, an unquoted empty number gets the hint to add `FORCE_NULL`. Adding it gives the same error and hint. |
| cli51 | Without a terminal the shell does not watch progress, which is how it learns that a query is parked. So a script waits in silence, for up to 12 hours. The test passes with `--progress always`. |

Most errors said exactly what to do. These did not, and have no test:

- `read_parquet('…')` and `FROM 'file.parquet'` do not point to `CREATE EXTERNAL TABLE`.
- An unknown option of `COPY` points to `docs/lake.md`, though `docs/loading.md` lists them.
- `CREATE VIEW … WITH (security_invoker = true)` is a bare syntax error.
- A line of CSV with too few fields does not suggest `REJECTS`.
