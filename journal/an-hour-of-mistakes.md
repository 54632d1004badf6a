# Can a hurried operator lose data?

Yes. A model that wrote none of it tried for an hour by the clock, on a release build of `f2e18eab`, with local clusters of two to seven workers on four cores.
It then tried [row policies](row-policies.md) for ten minutes. Most clusters had a feed of inserts, whose confirmations were recorded and compared with what was read.
The scripts were not kept.

The [quorum and the replay](identity.md) lost nothing. The losses came from what stands around them: the owner of a backup, the room for versions, and copies that are not seen as such.

## Found

The last column has the same script on builds with the fixes. Those have not had an hour of their own. [The bugs' stories](bugs) have any later fix.

| What | Cause | Second try |
|---|---|---|
| **The undo erased the rows.** A table took 45% of the room. After a wrong `DELETE`, `RESTORE TABLE … TO TIMESTAMP` found the disks full and failed with 22023, and all 800,000 rows were gone. So they were after a restore that was rolled back. | A write that lacks room gave up all versions, even the one that it read. | Held, also beside a feed and through a restart |
| The compaction that follows a wrong `DELETE` cost the version within 5 s. A restore that could never fit cost all versions. | The same rules | Held |
| **A clone replaced the cluster's backups.** Its `BACKUP CLUSTER` and `EXPIRE BACKUPS` left only its own, and its `pivotwell backup` overwrote the catalog's. So did an old coordinator after an adoption. | Owners were compared by the cluster's first id, which a clone shares. An expiry compared none. | Held |
| **A clone deleted files on real disks.** It was a `cp -a` of the stopped cluster, and had dropped a table. Two real workers with no later commit were pointed at it for 12 s. | It admits folders with its earlier id. | Held while the clone's own workers run. It is declared for the case that they do not. |
| A catalog that was cloned by `CREATE DATABASE … TEMPLATE` kept the cluster's id. With two of its workers, `RECOVER` took its `DROP TABLE`. | A copy was known by a table's OID, which a template keeps. | Held |
| `RESTORE CLUSTER` erased the tables that had been dropped to make way for it, with no notice. | Dropped tables did not count as contents. | It refuses |
| A gateway that listed a trial moved an open session there, and the trial confirmed its insert. | The session did not name its cluster. | Held for a restored trial. It still moves to a `cp -a` clone. |
| After folders were swapped with a trial's under running workers, a committed file lay in the trial's, and its table failed with XX001. | Files are written by path. | Held, in one run |
| Of two coordinators on a catalog that was rolled back, the one that a refused worker did not call gave old rows. | Only one coordinator's memory had the refusal. | Held |
| `OLDER THAN '30'` and `retention = 7` meant seconds. | An interval needs no unit. | Both are refused |
| A bare `VACUUM` erases every dropped table of its user. | It is meant to. The manual did not say so. | |
| **A refresh leaked.** A user's materialized view of `system.queries`, refreshed by an administrator, showed everybody's statements. Policies on `session_user` or `is_superuser` gave hidden rows. | The refresh took the owner's role, and kept the refresher's login. | Held, but for `pg_stat_activity`, which was [mended after that](bugs/pol7-a-refresh-with-the-refreshers-login.md) |
| A policy that compares a `timestamptz` with a date follows the reader's time zone, as in PostgreSQL. | The manual said UTC. | |
| An author who writes days first can still put such a date in a policy, as `'10:00 01/02/2026'`. Readers then get the rows of another day. | The guard looks only at the start of a text. | Not tried again |

Two bugs lose nothing, and are expected failures in `tests/bugs/test_undoing.py`: an undropped materialized view is a plain table, and some second defaults are refused.

## What held

| Tried | How much |
|---|---|
| A random operator who never accepts a catalog, and harms one disk at a time: renames, swaps, pauses, copies, emptied and rolled-back folders, rolled-back catalogs, adoptions that are repeated or cut off, trials, stray workers | 297 rounds of three to seven draws, beside 9,534 confirmed inserts. No read lacked one. Two rounds ended only with `ACCEPT`, since a harmed replica had been renamed or replaced, and lost nothing by it. |
| Up to four adopted or copied catalogs at once, in SQLite and PostgreSQL, with the workers moved among them and a feed at each | 74 clusters and 3,382 confirmed inserts. A last adoption had them all. |
| Random writes, `ALTER`s, transactions, backups, restores, undrops, reads of the past and adoptions, against a model of the rows | 4,613 steps |
| Backups, expiries and cancels at two coordinators, beside transfers, `VACUUM`, kills and pauses | 416 backups. All 193 restores had the right sum and every earlier insert. |
| Backups to a mock of S3, beside kills and expiries | 16 |
| Reads of the past against the feed's clock, through adoptions | 1,275 |
| An open transaction that meets a drop, a restore, `VACUUM` or an `ALTER` | 70 pairs |
| A gateway's writes through lost catalogs | 16 losses, with no row lost or repeated |
| Other mistakes, one script each: hard links, wrong `--dir`, another cluster's backup, a killed `restore`, retired names, too few `--workers` | About 100 scripts, those above among them |
| Statements of a bound user, on two clusters that differ only in hidden rows: `EXPLAIN`, system tables, views, exports, `MERGE`, the past | 91 written by hand, and 6,062 random ones whose expressions fail only on hidden rows. No answer differed. |
| Parking, forecasts, gathered inserts and Iceberg writes under a policy | One script each |

A few of the random runs used a later build. Snapshots of most disks at once were left out, since [the manual declares them](../docs/catalog.md#limits).
Real block snapshots, a failover of PostgreSQL, a full backup folder, Flight SQL and the console were not tried.

These runs missed the bug that `7d97537e` mends, of a row that is deleted while a compaction copies it.
