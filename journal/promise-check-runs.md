# Runs of the independent check of the promises

[Its README](../tests/promises/README.md) has the commands and the scenarios. Files named here are in `tests/promises/`.

## Verdicts

After recovery, stored tables, slicing, the exchange's format and the joins were rebuilt, someone who wrote none of that made these runs, three at a time, beside the full test suite.
No answer was wrong, no confirmed write was lost, and no worker passed its budget. Notes 16 and up under [the runs](#runs) tell of those that were broken.

| Commit | Runs | Held | Statements | Answers compared with DuckDB's | Confirmed writes | Faults |
|---|---:|---:|---:|---:|---:|---:|
| `dc98126` | 3 | 3 | 3,437 | 291 | 1,524 | 109 |
| `7693689` | 13 | 13 | 15,038 | 1,826 | 6,647 | 307 |
| `ae53d7f` | 19 | 14 | 26,004 | 3,176 | 11,375 | 485 |
Four runs of `tests.checker.writes.upkeep` also held, with 60 faults each: seeds 59122 on SQLite and 59124 on PostgreSQL at `ae53d7f`, and 59204 and 59211 at `7693689`.
Every run of the independent check sets `--reboot-wait-seconds 45`. Only `dc98126` has the last two fixes: `01fc76e`, for note 17, and `00b808b`.

At `3936fd7`, someone who wrote none of its fixes made ten runs, each once and three at a time, beside the full test suite: 10,965 statements, 203 faults,
4,522 confirmed writes and 1,639 answers equal to DuckDB's. **Eight held**, among them `power_shared` 48109, which had shown p56. Two were broken, by five errors in all that the
documents do not allow: notes 14 and 15 under [the runs](#runs). Neither was fixed then. No answer was wrong, and no confirmed write was lost. The documents allow 208 more errors.
None of these runs used `--tamper`. Two runs of `tests.checker.writes.upkeep` also held, with 60 faults each: seed 48320 on SQLite (950 writes, 1,544 queries) and 48321 on
PostgreSQL (1,371 writes, 2,240 queries). [The last fixes were also reviewed](#review-of-the-last-fixes).

Before that, the catalog's quorum had 14 runs, each on a new seed: ten at `03c774c` and four at `13a5c5e`, with 12,670 statements, 309 faults and 1,915 answers equal to DuckDB's.
**13 held**, one of them only once the judge was mended, and one found [p56](bugs/p56-replicas-refuse-all-after-a-power-cut.md). No answer was wrong, and no confirmed write was lost.
Six were made at a load of about 100 on 32 cores, and so have few statements. None met the 55000 of a missing proof, and none has zones or takes commits back under a query.

The 110 runs before those were on one loaded machine, all but one on a new seed, and **105 held**. No answer was wrong, no confirmed write was lost, and no worker
passed its budget. The 2,487 errors that the documents allow, 2,229 of them with their coordinator's death, are each still a retry for a client.

| Commit | Runs | Statements | Answers equal to DuckDB's | Writes | Pivots | Faults | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `9c4f370` | 8 | 12,096 | 2,048 | 4,663 | 11,909 | 274 | |
| `fdbcb37` | 27 | 22,781 | 3,692 | 8,002 | 21,800 | 835 | Three, each by errors that the documents do not allow: notes 10 to 12 under [the runs](#runs) |
| `db2ad4d` | 10 | 15,274 | 2,382 | 5,674 | 14,667 | 361 | |
| `cf65854`+ | 6 | 6,097 | 1,116 | 2,480 | 6,704 | 168 | |
| `df2411f` | 24 | 32,731 | 5,012 | 12,751 | 31,831 | 763 | One, by p49, which has been mended since |
| `1f7532c` | 35 | 46,933 | 7,055 | 17,626 | 45,485 | 972 | One, by the full disk of a query with `adaptive = off` |

`fdbcb37` and `1f7532c` met every scenario, but the latter's `long` and `long_alone` had just 90 s, so they met few faults. None of these runs used `--tamper`.
Those of `fdbcb37` were made four at a time on twelve cores, beside the checker's, by someone who wrote none of the fixes. `storm` 7102, which had shown p49, held.
At `e536284`, before them, all 23 runs had held.

The 25 runs that had shown a bug at `2a11e0a` were made again, 16 on `a12c702` and 9 on `c15d34a`. None showed its old bug. `coordinators` 13 showed p42, and held once that was fixed.

[The list](../tests/promises/PROMISES.md) has a verdict for each promise and each admitted limit. After those 110 runs, 26 of its 127 were broken by open bugs, 52 held in the
random runs and 21 in a scene, and 28 were mended by the word of their bugs' tests.

### Variants of the workload

The workload has no range joins or lookups, and few small inserts. Some runs therefore replaced its queries, by a wrapper that is not in the repository. Faults and judge were unchanged.

| Variant | What it sends |
|---|---|
| *joins* | Inner and outer joins on a range, a band and an `OR`; `EXISTS` on a hot key and a range; `ASOF JOIN`; a correlated `max`; wide rows under `ORDER BY … LIMIT` and a filtered window; and lookups of three tables and of hot keys, with default settings. Seed 59131 logged 22 `change_algorithm`s, and pivots of a late fetch in 26 queries. Whether a lookup ran as one task was not recorded. |
| *inserts* | Ten writers in place of three, and one reader in place of four. Nearly every source of a write has three rows, so that commits can form groups. |

### Errors that the documents allow

The first 66 runs at `2a11e0a` had 1,899 in 116,809 statements, and their causes are not on record. So eight of those runs were made again with
each program and today's judge: `lossy` 90, `coordinators` 13, `mixed` 11, `storm` 41, `database` 17, `disks` 152, `long` 31 and `long_alone` 72.

| Cause | `2a11e0a`: 8,727 statements, 214 faults | `8357d6a`: 8,831 statements, 223 faults | `a12c702`: 8,321 statements, 211 faults |
|---|---:|---:|---:|
| Its coordinator died | 430 | 476 | 416 |
| The catalog's answer was lost | 86 | 0 | 0 |
| The catalog's database was away | 19 | 13 | 16 |
| Its coordinator was silent for 10 s | 3 | 9 | 5 |
| A driver was sent on to another coordinator | 7 | 3 | 8 |
| There were fewer workers than copies | 6 | 0 | 0 |
| The client did not wait for its login | 5 | 6 | 5 |
| The shell gave up a silent coordinator in a write | 0 | 0 | 1 |
| All | 556 | 507 | 451 |

The first row grows with the time for which coordinators are down, since the clients go on sending.

### Loss of power

`power.py` stops an ext4 as a pulled plug would, and each time checks that a file which was not synced is gone. With every sync made to do
nothing, by `LD_PRELOAD`, `power` with seed 5118 lost its tables and the judge said so. A first try of that held, because the restarted nodes
had not been given the library. Not shown: a disk that lies about its syncs, a torn sector, and PostgreSQL's own loss of power.

### Many workers

All on one machine that other work also used. The earlier runs of `crowd` are among [the runs](#runs). Those with m8's fix were made by its
author, on builds from before its rebase. **`crowd` has not been run on 1,000.**

| Workers | Commit | Test | Result |
|---|---|---|---|
| 64 | `8357d6a` | `test_many_workers.py` | All six passed. A first try failed by a mistake of the test: it wanted a pivot with `adaptive = off`. |
| 240 | `b56c9ae` | The same, on 8 cores | All six passed. No join changed its strategy twice, and the highest peak was 207 of 256 MiB. |
| 64 | `8357d6a` | m3's long test | **Failed** in its control, by a timeout, while the storm of note 4 had the machine. |
| 1,000 | `8357d6a` | The same, on 16 cores | **Failed.** No 53200, but links changed 12,000 times with none cut, and the first scan after the cancel passed its 120 s. |
| 1,000 | `f500a1b` | The same, with m7's fix | **Failed** by its limit of 600 s, after 63 of its 100 scans. All were right, and links changed 300 times. Another such cluster ran beside it for two minutes. |
| 1,000 | With m8's fix | The same | Passed, in 439 s. |
| 240 | A first draft of that fix | `crowd`, seed 5120, on 8 cores | **Broken**: twice, not all workers were active within 120 s. No statement hung. |
| 240 | A second draft, and the fix | The same | Both held, with 354 and 450 statements. It had been 72. |
| 240 | With m8's fix | The same with `--kinds kill slow`, and the P-384 certificates of `04ec524` | Held, with 225 statements. |
| 240 | With m8's and a19's | `crowd`, seed 6102, on 8 cores | Held, with 608 statements and 17 faults. |
| 64 | With m8's fix | `crowd`, seed 6101 | **Broken** by one `53100` in 734 statements. With `adaptive = off` and a table said to be 1,000 times too small, the plan makes 1.85 billion rows. All else held. |
| 64 | The same | `test_many_workers.py` | Five passed. The unordered split **failed to set its scene**: in five tries no busy worker missed a pivot. All five answers were exact. |
| 240 | The same | The same, on 8 cores | All six passed. The highest peak was 191 of 256 MiB. |
| 1,000 | The same | The same, on 16 cores | Thrash and the three wrong-way broadcasts passed, with a peak of 157 of 256 MiB. It was **stopped** after ten minutes in the unordered split. Three answers had been exact through 30 s pauses, cuts and restarts, but no busy worker had missed a pivot. |
| 1,000 | With m8's and a19's | The ordered split, on 16 cores | Passed. Busy workers missed three pivots, and the peak was 160 of 256 MiB. |
| 64 | `df2411f` | The three splits that stop busy workers before the pivot | All passed. Four to six workers held old work for 30 s while a join changed, once after 154,323 rows had streamed. The highest peak was 189 of 256 MiB. |
| 240 | `df2411f` | The same, on 8 cores | All passed, with 28 exact answers and a peak of 203 of 256 MiB. In mid-stream it took 24 of its 40 seeds to set the scene. |

### Scenes

At `df2411f` `test_systemd.py` passed, three times of three.

At `04ec524` all 39 of `test_directed.py` passed. At `8357d6a` 28 of 31 had. One found k44. The others were mistakes of the tests, and passed once mended:
an overflow in the referee's own query, and an answer that outgrew its worker's disk and then led to too few takeovers. p28 was found by reading,
and confirmed with a worker of `2a11e0a`.

### Review of the last fixes

By reading `3936fd7`, and by light tries of it.

| Change | Verdict |
|---|---|
| p56, in `Folder::extend_replica` | No way was found to cover up a commit. The stored id is passed over only if the replica's head has a higher revision, and the replica then checks the record against that head under its own lock. The disk so takes what it would have taken had the id been synced. No test has a divergent record meet such a disk. |
| "Take only a cast that changes no value for a series' key" | Right. 140 of 140 tries kept the series' order: seven `TRY_CAST`s of ten series, under `array_agg` and `row_number`. At `13a5c5e`, 90 did. |
| The test of `substring` with two untyped arguments accepts 0A000 | Accepted. It was an expected failure, and it still fails on a wrong value, which is what the program gave. It does not show that `SIMILAR` patterns work: they are refused, as the manual and the changelog say. Another test requires the refusal's hint. |
| Untyped parameters | 76 of 85 tries equal PostgreSQL, against 61 at `13a5c5e`. None gave other rows than PostgreSQL. Three are answered where PostgreSQL refuses. Six are the 0A000 of `substring`, one of them on a `bytea`, where PostgreSQL reads positions. That one failed before too, with 42883. The four wrong answers that `test_any_first_use_decides_the_type_of_text` expects remain. |

## Runs

Every run is here, the latest commit first. Faults were begun for 90 s unless it says otherwise. "Allowed" counts the errors that a fault
may cause by the documents. A ‡ marks runs by an author of the fixes, whose counts were not kept. A § marks the check exactly as it was first written, with its own judge. A † marks the check as it was before it had transactions, views, aggregates and the last four scenarios.
A + marks a developer's build of that commit with `d7019ed`, `1a2ffa9` and `f6f54b0` before their rebase. "A draft" is an unnamed build from about the time of `62337f8`. No forgery of `--tamper` was missed.

| Commit | Scenario | Seed | Statements | Faults | Allowed | Result |
|---|---|---|---|---|---|---|
| `dc98126` | `spills` `--seconds 60` | 59104 | 1,209 | 27 | 0 | held |
| `dc98126` | `spills` `--seconds 60` | 59301 | 946 | 28 | 0 | held |
| `dc98126` | `storm` `--seconds 60` | 59302 | 1,282 | 54 | 11 | held |
| `7693689` | `blackout` `--seconds 60` | 59208 | 703 | 21 | 72 | held |
| `7693689` | `coordinators` `--seconds 60 --tamper` | 59201 | 709 | 13 | 9 | held |
| `7693689` | `disks` `--seconds 60` | 59212 | 1,265 | 19 | 0 | held |
| `7693689` | `lossy` `--seconds 60` | 59213 | 1,401 | 19 | 6 | held |
| `7693689` | `mixed` `--seconds 60` | 59209 | 642 | 12 | 6 | held |
| `7693689` | `power_shared` `--seconds 60`, variant *inserts* | 59206 | 1,873 | 32 | 71 | held |
| `7693689` | `recoveries` `--seconds 60` | 59205 | 1,253 | 16 | 0 | held |
| `7693689` | `retirements` `--seconds 60` | 59214 | 1,259 | 27 | 0 | held |
| `7693689` | `spills` `--seconds 60` | 59104 | 1,282 | 27 | 0 | held |
| `7693689` | `spills` `--seconds 60` | 59207 | 1,183 | 25 | 0 | held |
| `7693689` | `storm` `--seconds 60`, variant *joins* | 59203 | 1,229 | 54 | 20 | held |
| `7693689` | `workers` `--seconds 60` | 59202 | 1,136 | 20 | 0 | held |
| `7693689` | `workers` `--seconds 60 --kinds term pause kill` | 59210 | 1,103 | 22 | 0 | held |
| `ae53d7f` | `backups` `--seconds 60` | 59114 | 1,240 | 13 | 5 | held |
| `ae53d7f` | `blackout` `--seconds 60` | 59105 | 730 | 22 | 68 | held |
| `ae53d7f` | `coordinators` `--seconds 60` | 59121 | 531 | 15 | 11 | **broken**: a mistake of the judge (16) |
| `ae53d7f` | `database` `--seconds 60` | 59115 | 498 | 17 | 3 | held |
| `ae53d7f` | `disks` `--seconds 60` | 59106 | 1,619 | 23 | 0 | **broken**: a mistake of the judge (16) |
| `ae53d7f` | `lossy` `--seconds 60`, variant *inserts* | 59132 | 2,452 | 11 | 15 | held |
| `ae53d7f` | `power_shared` `--seconds 60` | 59113 | 1,145 | 38 | 77 | **broken**: a mistake of the judge (16) |
| `ae53d7f` | `quorum` `--seconds 60` | 59116 | 1,901 | 14 | 32 | held |
| `ae53d7f` | `recoveries` `--seconds 60` | 59111 | 904 | 21 | 5 | held |
| `ae53d7f` | `relays` `--seconds 60` | 59107 | 2,072 | 38 | 0 | held |
| `ae53d7f` | `retirements` `--seconds 60` | 59102 | 2,071 | 23 | 0 | held |
| `ae53d7f` | `spills` `--seconds 60` | 59104 | 2,097 | 27 | 0 | **broken**: five needless 53200s (17) |
| `ae53d7f` | `spills` `--seconds 60` | 59142 | 1,065 | 23 | 0 | held |
| `ae53d7f` | `storm` `--seconds 60`, variant *joins* | 59131 | 1,131 | 58 | 24 | held |
| `ae53d7f` | `storm` `--seconds 60 --tamper` | 59103 | 1,656 | 50 | 14 | held |
| `ae53d7f` | `types` `--seconds 60` | 59123 | 1,101 | 36 | 22 | held |
| `ae53d7f` | `workers` `--seconds 60`, variant *joins* | 59136 | 1,450 | 15 | 0 | held |
| `ae53d7f` | `workers` `--seconds 60` | 59101 | 848 | 20 | 0 | **broken**: a mistake of the judge (16) |
| `ae53d7f` | `workers` `--seconds 60 --kinds term pause slow cut_link` | 59134 | 1,493 | 21 | 0 | held |
| `3936fd7` | `backups` `--seconds 60` | 48311 | 1,759 | 12 | 2 | held |
| `3936fd7` | `blackout` `--seconds 60` | 48304 | 731 | 22 | 66 | **broken**: one 40001 of an `EXCEPT ALL` (14) |
| `3936fd7` | `coordinators` `--seconds 60` | 48312 | 867 | 18 | 4 | held |
| `3936fd7` | `database` `--seconds 60` | 48303 | 550 | 15 | 2 | held |
| `3936fd7` | `disks` `--seconds 60` | 48314 | 1,572 | 24 | 0 | held |
| `3936fd7` | `lossy` `--seconds 60` | 48313 | 1,433 | 9 | 7 | held |
| `3936fd7` | `power_shared` `--seconds 60` | 48109 | 1,148 | 32 | 51 | held |
| `3936fd7` | `power_shared` `--seconds 60` | 48301 | 1,219 | 30 | 62 | held |
| `3936fd7` | `quorum` `--seconds 60` | 48305 | 408 | 17 | 8 | **broken**: four 55006s after a cut of 7.5 s (15) |
| `3936fd7` | `recoveries` `--seconds 60` | 48302 | 1,278 | 24 | 6 | held |
| `13a5c5e` | `alone` `--seconds 60` | 48203 | 508 | 14 | 82 | held |
| `13a5c5e` | `mixed` `--seconds 60 --tamper` | 48201 | 1,051 | 14 | 5 | held |
| `13a5c5e` | `power` `--seconds 60` | 48202 | 1,209 | 26 | 52 | held |
| `13a5c5e` | `storm` `--seconds 60` | 48204 | 1,096 | 64 | 14 | held |
| `03c774c` | `backups` `--seconds 60` | 48101 | 1,093 | 13 | 3 | held |
| `03c774c` | `blackout` `--seconds 60` | 48103 | 223 | 19 | 8 | held |
| `03c774c` | `coordinators` `--seconds 60` | 48105 | 446 | 17 | 9 | held |
| `03c774c` | `database` `--seconds 60` | 48102 | 227 | 15 | 1 | held |
| `03c774c` | `disks` `--seconds 60` | 48106 | 1,830 | 24 | 0 | held |
| `03c774c` | `lossy` `--seconds 60` | 48108 | 1,560 | 11 | 5 | held |
| `03c774c` | `power_shared` `--seconds 60` | 48109 | 787 | 34 | 122 | **broken**: p56 |
| `03c774c` | `quorum` `--seconds 50 --tamper` | 48110 | 99 | 13 | 18 | **broken** by a mistake of the judge (13). The same record held once that was mended |
| `03c774c` | `recoveries` `--seconds 60` | 48104 | 902 | 19 | 1 | held |
| `03c774c` | `retirements` `--seconds 60` | 48107 | 1,639 | 26 | 0 | held |
| `9c4f370` | `mixed` | 7400 | 1,439 | 20 | 9 | held |
| `9c4f370` | `coordinators` | 7401 | 1,523 | 17 | 10 | held |
| `9c4f370` | `storm` | 7402 | 1,935 | 82 | 26 | held |
| `9c4f370` | `database` | 7403 | 1,043 | 32 | 1 | held |
| `9c4f370` | `recoveries` | 7404 | 1,867 | 32 | 7 | held |
| `9c4f370` | `power_shared` | 7405 | 1,227 | 45 | 77 | held |
| `9c4f370` | `lossy` | 7406 | 1,446 | 20 | 3 | held |
| `9c4f370` | `workers` | 7407 | 1,616 | 26 | 0 | held |
| `fdbcb37` | `storm` | 7102 | 988 | 74 | 25 | held |
| `fdbcb37` | `long` `--seconds 200` | 7200 | 466 | 4 | 25 | **broken**: p52 (10) |
| `fdbcb37` | `long_alone` `--seconds 200` | 7201 | 131 | 5 | 2 | **broken**: p51 (11) |
| `fdbcb37` | `recoveries` | 7202 | 1,212 | 33 | 9 | held |
| `fdbcb37` | `mixed` | 7203 | 453 | 17 | 5 | held |
| `fdbcb37` | `database` | 7204 | 422 | 20 | 11 | held |
| `fdbcb37` | `backups` | 7205 | 1,153 | 14 | 3 | held |
| `fdbcb37` | `coordinators` | 7206 | 1,103 | 25 | 9 | held |
| `fdbcb37` | `lossy` | 7207 | 938 | 19 | 3 | held |
| `fdbcb37` | `blackout` | 7208 | 617 | 30 | 47 | held |
| `fdbcb37` | `power_shared` | 7209 | 658 | 39 | 115 | held |
| `fdbcb37` | `disks` | 7210 | 855 | 34 | 0 | held |
| `fdbcb37` | `types` | 7211 | 873 | 56 | 33 | held |
| `fdbcb37` | `retirements` | 7212 | 1,063 | 31 | 0 | held |
| `fdbcb37` | `workers` | 7213 | 878 | 27 | 0 | held |
| `fdbcb37` | `alone` | 7214 | 316 | 16 | 30 | held |
| `fdbcb37` | `spills` | 7215 | 875 | 36 | 0 | held |
| `fdbcb37` | `power` | 7216 | 618 | 40 | 134 | held |
| `fdbcb37` | `storm` | 7217 | 740 | 70 | 21 | held |
| `fdbcb37` | `one_worker` | 7218 | 814 | 18 | 0 | held |
| `fdbcb37` | `relays` | 7219 | 1,085 | 36 | 0 | held |
| `fdbcb37` | `crowd` | 7220 | 892 | 35 | 0 | held |
| `fdbcb37` | `calm` `--seconds 45` | 7221 | 741 | 1 | 0 | held |
| `fdbcb37` | `mixed`§ | 7240 | 745 | 25 | 8 | **broken**: p53 (12) |
| `fdbcb37` | `storm`§ | 7241 | 1,035 | 78 | 12 | held |
| `fdbcb37` | `lossy`§ | 7242 | 1,423 | 19 | 9 | held |
| `fdbcb37` | `disks`§ | 7243 | 1,687 | 33 | 0 | held |
| Just before `fdbcb37`‡ | `database` | 7301 | | | | held |
| Just before `fdbcb37`‡ | `recoveries` | 7302 | | | | held |
| `db2ad4d` | `retirements` | 7130 | 2,386 | 38 | 0 | held |
| `db2ad4d` | `mixed` | 7131 | 1,178 | 22 | 5 | held |
| `db2ad4d` | `lossy` | 7132 | 1,643 | 28 | 13 | held |
| `db2ad4d` | `storm` | 7133 | 1,382 | 75 | 22 | held |
| `db2ad4d` | `recoveries` | 7134 | 1,735 | 36 | 11 | held |
| `db2ad4d` | `database` | 7135 | 670 | 24 | 4 | held |
| `db2ad4d` | `backups` | 7136 | 2,110 | 18 | 4 | held |
| `db2ad4d` | `power` | 7137 | 1,211 | 44 | 141 | held |
| `db2ad4d` | `alone` | 7138 | 876 | 21 | 33 | held |
| `db2ad4d` | `types` | 7139 | 2,083 | 55 | 20 | held |
| `cf65854`+ | `recoveries` | 7124 | 1,621 | 31 | 16 | held |
| `cf65854`+ | `backups` | 7125 | 1,468 | 15 | 7 | held |
| `cf65854`+ | `database` | 7126 | 590 | 24 | 10 | held |
| `cf65854`+ | `coordinators` | 7127 | 517 | 22 | 3 | held |
| `cf65854`+ | `blackout` | 7128 | 486 | 27 | 28 | held |
| `cf65854`+ | `power_shared` | 7129 | 1,415 | 49 | 148 | held |
| `df2411f` | `workers` | 7100 | 1,546 | 27 | 0 | held |
| `df2411f` | `types` | 7101 | 1,787 | 57 | 41 | held |
| `df2411f` | `storm` | 7102 | 1,172 | 71 | 29 | **broken**: p49 (9) |
| `df2411f` | `mixed` | 7103 | 916 | 25 | 52 | held |
| `df2411f` | `recoveries` | 7104 | 1,434 | 30 | 5 | held |
| `df2411f` | `backups` | 7105 | 1,855 | 17 | 0 | held |
| `df2411f` | `database` | 7106 | 635 | 24 | 7 | held |
| `df2411f` | `coordinators` | 7107 | 1,485 | 24 | 3 | held |
| `df2411f` | `blackout` | 7108 | 740 | 28 | 52 | held |
| `df2411f` | `power_shared` | 7109 | 912 | 43 | 113 | held |
| `df2411f` | `retirements` | 7110 | 2,307 | 28 | 0 | held |
| `df2411f` | `lossy` | 7111 | 1,706 | 23 | 5 | held |
| `df2411f` | `spills` | 7112 | 1,653 | 39 | 0 | held |
| `df2411f` | `disks` | 7113 | 1,633 | 32 | 0 | held |
| `df2411f` | `power` | 7114 | 1,120 | 38 | 146 | held |
| `df2411f` | `alone` | 7115 | 601 | 23 | 24 | held |
| `df2411f` | `crowd` | 7116 | 2,006 | 33 | 3 | held |
| `df2411f` | `relays` | 7117 | 2,124 | 66 | 0 | held |
| `df2411f` | `one_worker` | 7118 | 1,690 | 18 | 0 | held |
| `df2411f` | `recoveries` | 7119 | 1,521 | 29 | 5 | held |
| `df2411f` | `backups` | 7120 | 1,467 | 16 | 3 | held |
| `df2411f` | `database` | 7121 | 844 | 21 | 5 | held |
| `df2411f` | `mixed` | 7122 | 829 | 20 | 27 | held |
| `df2411f` | `blackout` | 7123 | 748 | 31 | 105 | held |
| `1f7532c` | `mixed` | 7000 | 1,180 | 26 | 27 | held |
| `1f7532c` | `storm` | 7001 | 1,658 | 75 | 24 | held |
| `1f7532c` | `coordinators` | 7002 | 1,533 | 32 | 16 | held |
| `1f7532c` | `workers` | 7003 | 1,868 | 28 | 0 | held |
| `1f7532c` | `disks` | 7004 | 1,905 | 35 | 0 | held |
| `1f7532c` | `types` | 7005 | 1,676 | 62 | 18 | held |
| `1f7532c` | `database` | 7006 | 548 | 22 | 10 | held |
| `1f7532c` | `lossy` | 7007 | 1,824 | 26 | 4 | held |
| `1f7532c` | `blackout` | 7008 | 867 | 31 | 61 | held |
| `1f7532c` | `alone` | 7009 | 1,094 | 20 | 21 | held |
| `1f7532c` | `one_worker` | 7010 | 1,676 | 16 | 0 | held |
| `1f7532c` | `retirements` | 7011 | 2,338 | 36 | 0 | held |
| `1f7532c` | `backups` | 7012 | 1,969 | 17 | 7 | held |
| `1f7532c` | `recoveries` | 7013 | 1,557 | 34 | 1 | held |
| `1f7532c` | `relays` | 7014 | 2,245 | 61 | 0 | held |
| `1f7532c` | `spills` | 7015 | 1,303 | 36 | 0 | held |
| `1f7532c` | `power` | 7016 | 1,095 | 41 | 153 | held |
| `1f7532c` | `power_shared` | 7017 | 998 | 31 | 140 | held |
| `1f7532c` | `long` | 7018 | 388 | 3 | 15 | held |
| `1f7532c` | `long_alone` | 7019 | 131 | 4 | 5 | held |
| `1f7532c` | `crowd` | 7020 | 1,288 | 33 | 0 | **broken**: one `53100` with `adaptive = off` (8) |
| `1f7532c` | `calm` | 7021 | 2,405 | 1 | 0 | held |
| `1f7532c` | `mixed`§ | 7022 | 813 | 24 | 6 | held |
| `1f7532c` | `storm`§ | 7023 | 1,507 | 80 | 19 | held |
| `1f7532c` | `coordinators`§ | 7024 | 703 | 16 | 6 | held |
| `1f7532c` | `workers`§ | 7025 | 1,768 | 32 | 0 | held |
| `1f7532c` | `disks`§ | 7026 | 1,782 | 24 | 0 | held |
| `1f7532c` | `database`§ | 7027 | 619 | 29 | 4 | held |
| `1f7532c` | `lossy`§ | 7028 | 1,541 | 21 | 6 | held |
| `1f7532c` | `blackout`§ | 7029 | 717 | 30 | 46 | held |
| `1f7532c` | `alone`§ | 7030 | 1,007 | 23 | 174 | held |
| `1f7532c` | `one_worker`§ | 7031 | 967 | 15 | 0 | held |
| `1f7532c` | `long`§ | 7032 | 1,445 | 3 | 0 | held |
| `1f7532c` | `long_alone`§ | 7033 | 207 | 4 | 0 | held |
| `1f7532c` | `calm`§ | 7034 | 2,311 | 1 | 0 | held |
| `e536284` | `long_alone` `--seconds 60` | 6202 | 96 | 2 | 1 | held |
| `e536284` | `crowd` `--seconds 60` | 6203 | 2,145 | 42 | 4 | held |
| `e536284` | `long` `--seconds 60` | 6201 | 1,891 | 3 | 19 | held |
| `e536284` | `mixed` `--seconds 60 --tamper` | 6204 | 888 | 21 | 14 | held |
| `e536284` | `recoveries` `--seconds 60` | 6205 | 1,343 | 19 | 3 | held |
| `e536284` | `coordinators` | 13 | 1,170 | 25 | 10 | held |
| `e536284` | `power` `--seconds 60` | 6206 | 1,067 | 32 | 109 | held |
| `e536284` | `storm` `--seconds 60` | 6207 | 1,212 | 56 | 7 | held |
| `e536284` | `database` `--seconds 60` | 6208 | 639 | 16 | 6 | held |
| `e536284` | `lossy` `--seconds 60` | 6209 | 1,336 | 14 | 2 | held |
| `e536284` | `coordinators` `--seconds 60` | 6210 | 850 | 13 | 5 | held |
| `e536284` | `spills` `--seconds 60` | 6212 | 1,515 | 26 | 0 | held |
| `e536284` | `types` `--seconds 60` | 6211 | 1,168 | 37 | 18 | held |
| `e536284` | `blackout` `--seconds 60` | 6213 | 687 | 21 | 21 | held |
| `e536284` | `backups` `--seconds 60` | 6214 | 2,047 | 12 | 10 | held |
| `e536284` | `retirements` `--seconds 60` | 6215 | 1,745 | 31 | 0 | held |
| `e536284` | `disks` `--seconds 60` | 6216 | 1,823 | 25 | 0 | held |
| `e536284` | `relays` `--seconds 60` | 6218 | 2,267 | 46 | 0 | held |
| `e536284` | `alone` `--seconds 60` | 6217 | 942 | 20 | 36 | held |
| `e536284` | `one_worker` `--seconds 60` | 6221 | 1,493 | 15 | 0 | held |
| `e536284` | `workers` `--seconds 60` | 6220 | 1,707 | 16 | 0 | held |
| `e536284` | `power_shared` `--seconds 60` | 6219 | 1,295 | 37 | 89 | held |
| `e536284` | `calm` `--seconds 30 --mib 192` | 6222 | 886 | 1 | 0 | held |
| `c15d34a` | `recoveries` | 6101 | 1,548 | 35 | 0 | held |
| `c15d34a` | `backups` | 6103 | 1,409 | 19 | 8 | held |
| `c15d34a` | `power` | 6102 | 909 | 39 | 95 | held |
| `c15d34a` | `blackout` | 6105 | 459 | 29 | 25 | held |
| `c15d34a` | `retirements` | 6104 | 1,607 | 31 | 0 | held |
| `c15d34a` | `storm` | 103 | 1,307 | 77 | 14 | held |
| `c15d34a` | `storm` | 132 | 1,101 | 75 | 21 | held |
| `c15d34a` | `storm` | 141 | 1,148 | 77 | 28 | held |
| `c15d34a` | `database` | 133 | 404 | 16 | 5 | held |
| `c15d34a` | `calm` `--mib 192 --seconds 60` | 170 | 1,181 | 1 | 0 | held |
| `c15d34a` | `storm` `--mib 192` | 141 | 1,302 | 73 | 27 | held |
| `c15d34a` | `workers` `--mib 192` | 142 | 1,434 | 32 | 0 | held |
| `c15d34a` | `mixed` `--mib 192` | 143 | 826 | 20 | 5 | held |
| `c15d34a` | `coordinators` `--mib 192` | 144 | 530 | 21 | 11 | held |
| `c15d34a` | `types` | 6106 | 1,885 | 63 | 22 | held |
| `c15d34a` | `spills` `--mib 192` | 6107 | 1,613 | 43 | 0 | held |
| `c15d34a` | `relays` `--mib 192` | 6108 | 2,912 | 64 | 0 | held |
| `c15d34a` | `types` `--mib 192` | 6109 | 1,823 | 58 | 29 | held |
| `c15d34a` | `power_shared` | 6110 | 1,742 | 45 | 112 | held |
| `a12c702` | `long` `--seconds 200` | 36 | 1,646 | 4 | 430 | held |
| `a12c702` | `long` `--seconds 200` | 31 | 1,211 | 5 | 387 | held |
| `a12c702` | `long_alone` `--seconds 200` | 72 | 114 | 4 | 5 | held |
| `a12c702` | `long_alone` `--seconds 200` | 74 | 219 | 5 | 0 | held |
| `a12c702` | `lossy` | 90 | 1,541 | 20 | 9 | held |
| `a12c702` | `coordinators` | 13 | 1,069 | 25 | 10 | **broken**: p42 |
| `a12c702` | `mixed` | 11 | 1,077 | 21 | 12 | held |
| `a12c702` | `storm` | 41 | 1,287 | 76 | 17 | held |
| `a12c702` | `database` | 17 | 692 | 27 | 11 | held |
| `a12c702` | `disks` | 152 | 1,330 | 33 | 0 | held |
| `a12c702` | `lossy` | 91 | 1,183 | 18 | 6 | held |
| `a12c702` | `lossy` | 92 | 1,197 | 22 | 8 | held |
| `a12c702` | `lossy` | 93 | 1,216 | 19 | 1 | held |
| `a12c702` | `storm` | 44 | 994 | 83 | 31 | held |
| `a12c702` | `storm` | 51 | 1,017 | 75 | 14 | held |
| `a12c702` | `storm` | 101 | 1,202 | 82 | 21 | held |
| `04ec524` | `recoveries` | 6002 | 1,899 | 26 | 11 | held |
| `04ec524` | `mixed` `--tamper` | 6001 | 1,264 | 28 | 12 | held |
| `04ec524` | `types` | 6022 | 1,247 | 57 | 34 | held |
| `04ec524` | `power` | 6003 | 653 | 31 | 149 | held |
| `04ec524` | `spills` | 6004 | 995 | 41 | 0 | held |
| `04ec524` | `storm` | 6005 | 1,163 | 80 | 24 | held |
| `04ec524` | `database` | 6006 | 586 | 27 | 4 | held |
| `04ec524` | `lossy` | 6007 | 1,366 | 21 | 7 | held |
| `04ec524` | `coordinators` | 6008 | 788 | 19 | 8 | held |
| `04ec524` | `blackout` | 6009 | 569 | 27 | 96 | held |
| `04ec524` | `backups` | 6010 | 1,936 | 19 | 9 | held |
| `04ec524` | `retirements` | 6011 | 2,291 | 29 | 0 | held |
| `04ec524` | `disks` | 6012 | 1,987 | 28 | 0 | held |
| `04ec524` | `alone` | 6013 | 847 | 24 | 58 | held |
| `04ec524` | `relays` | 6014 | 2,305 | 56 | 0 | held |
| `04ec524` | `power_shared` | 6015 | 1,231 | 43 | 94 | held |
| `04ec524` | `workers` | 6016 | 2,097 | 23 | 0 | held |
| `04ec524` | `one_worker` | 6017 | 2,051 | 21 | 0 | held |
| `04ec524` | `long` `--seconds 200` | 6018 | 382 | 4 | 19 | held |
| `04ec524` | `long_alone` `--seconds 200` | 6019 | 220 | 5 | 4 | held |
| `04ec524` | `calm` `--seconds 45` | 6021 | 1,149 | 1 | 0 | held |
| `04ec524` | `mixed`§ | 6041 | 885 | 29 | 8 | held |
| `04ec524` | `storm`§ | 6042 | 1,334 | 70 | 10 | held |
| `04ec524` | `lossy`§ | 6043 | 2,041 | 18 | 10 | held |
| `04ec524` | `disks`§ | 6044 | 1,553 | 26 | 0 | held |
| `04ec524` | `crowd` | 6020 | 1,421 | 28 | 9 | **broken**, by the judge: one 53100 with adaptation off (6) |
| `04ec524` | `long` `--seconds 200` | 36 | 2,006 | 4 | 463 | held |
| `04ec524` | `long` `--seconds 200` | 31 | 1,433 | 5 | 399 | held |
| `04ec524` | `crowd` | 6020 | | | | a first try, **stopped** before any node had started: DuckDB took minutes for an answer |
| `04ec524` | `coordinators` `--seconds 60`, with clocks that jump | 6030 | 919 | 19 | 5 | **broken**, by a fault that nothing promises to bear (7) |
| `386fe7c` | `calm` `--seconds 30 --mib 192` | 5519 | | 0 | | **broken**: c32. Seeds 5515 to 5518, which came before it, held. |
| `386fe7c` | `power` `--seconds 60` | 5503 | 672 | 27 | 83 | held |
| `386fe7c` | `recoveries` `--seconds 60` | 5502 | 1,015 | 22 | 0 | held |
| `386fe7c` | `mixed` `--seconds 60 --tamper` | 5504 | 505 | 18 | 22 | held |
| `386fe7c` | `backups` `--seconds 60` | 5505 | 852 | 15 | 7 | held |
| `386fe7c` | `storm` `--seconds 60` | 5506 | 897 | 54 | 10 | held |
| `386fe7c` | `long` `--seconds 200` | 5501 | 247 | 4 | 26 | held |
| `386fe7c` | `coordinators` `--seconds 60` | 5507 | 822 | 12 | 3 | held |
| `386fe7c` | `disks` `--seconds 60` | 5508 | 1,179 | 13 | 0 | held |
| `386fe7c` | `database` `--seconds 60` | 5509 | 163 | 10 | 5 | held |
| `386fe7c` | `lossy` `--seconds 60` | 5510 | 868 | 15 | 3 | held |
| `386fe7c` | `blackout` `--seconds 60` | 5511 | 368 | 20 | 19 | held |
| `386fe7c` | `retirements` `--seconds 60` | 5512 | 1,037 | 21 | 0 | held |
| `386fe7c` | `spills` `--seconds 60` | 5514 | 682 | 29 | 0 | held |
| `386fe7c` | `relays` `--seconds 60` | 5513 | 1,126 | 36 | 0 | held |
| `923d6eb` | `mixed` | 5403 | 1,589 | 29 | 4 | held |
| `923d6eb` | `power` | 5402 | 1,219 | 40 | 113 | held |
| `923d6eb` | `recoveries` | 5401 | 1,783 | 38 | 6 | held |
| `b56c9ae` | `power` | 5302 | 872 | 34 | 100 | held |
| `b56c9ae` | `recoveries` | 5301 | 1,397 | 26 | 12 | held |
| `b56c9ae` | `backups` | 5303 | 1,509 | 17 | 8 | held |
| `b56c9ae` | `power_shared` | 5304 | 703 | 30 | 161 | held |
| `b56c9ae` | `blackout` | 5109 | 362 | 29 | 62 | held |
| `b56c9ae` | `lossy` | 5305 | 897 | 19 | 0 | held |
| `b56c9ae` | `recoveries` | 5306 | 1,006 | 31 | 9 | held |
| `b56c9ae` | `alone` | 5307 | 681 | 21 | 294 | held |
| `b56c9ae` | `spills` | 5202 | 1,108 | 34 | 0 | held |
| `b56c9ae` | `retirements` | 5308 | 1,293 | 34 | 0 | held |
| `b56c9ae` | `database` | 5309 | 570 | 25 | 6 | held |
| `b56c9ae` | `disks` | 5310 | 1,113 | 34 | 0 | held |
| `b56c9ae` | `crowd` `--workers 240` | 5120 | 72 | 6 | 0 | **broken**: m8, on eight cores |
| `b56c9ae` | `crowd` `--workers 240 --kinds kill slow` | 5120 | 95 | 7 | 1 | **broken**: the same |
| `f500a1b` | `workers` `--mib 192` | 5203 | 1,228 | 30 | 0 | held |
| `f500a1b` | `spills` | 5202 | 1,509 | 35 | 0 | **broken**: c22, whose fix came later |
| `f500a1b` | `mixed` | 5201 | 639 | 19 | 2 | held |
| `8357d6a` | `calm` `--mib 192 --seconds 60` | 170 | 1,262 | 1 | 0 | held |
| `8357d6a` | `mixed` `--tamper` | 5101 | 1,114 | 26 | 5 | held |
| `8357d6a` | `storm` | 5102 | 1,564 | 71 | 19 | held |
| `8357d6a` | `database` | 5103 | 474 | 24 | 11 | held |
| `8357d6a` | `lossy` | 5104 | 1,923 | 21 | 11 | held |
| `8357d6a` | `crowd` | 5119 |  |  |  | not run: a mistake in the new workload, which DuckDB refused |
| `8357d6a` | `coordinators` | 5105 | 995 | 23 | 15 | held |
| `8357d6a` | `power` | 5118 | 1,067 | 42 | 155 | **broken**: p29 |
| `8357d6a` | `disks` | 5106 | 1,506 | 28 | 0 | held |
| `8357d6a` | `backups` | 5107 | 2,006 | 16 | 5 | held |
| `8357d6a` | `retirements` | 5108 | 2,071 | 36 | 0 | held |
| `8357d6a` | `blackout` | 5109 | 733 | 32 | 42 | **broken**: p31 |
| `8357d6a` | `alone` | 5110 | 585 | 13 | 263 | held |
| `8357d6a` | `relays` | 5111 | 1,716 | 41 | 0 | held |
| `8357d6a` | `crowd` | 5119 | 1,144 | 32 | 3 | held |
| `8357d6a` | `spills` | 5112 | 1,683 | 40 | 0 | held |
| `8357d6a` | `workers` | 5113 | 1,523 | 27 | 0 | held |
| `8357d6a` | `one_worker` | 5114 | 1,572 | 21 | 0 | held |
| `8357d6a` | `calm` `--seconds 45` | 5115 | 1,132 | 1 | 0 | held |
| `8357d6a` | `long` `--seconds 200` | 5116 | 1,554 | 4 | 444 | **broken**: p32 |
| `8357d6a` | `long_alone` `--seconds 200` | 5117 | 340 | 7 | 1 | held |
| `8357d6a` | `storm` `--mib 192` | 141 | 1,600 | 81 | 20 | held |
| `8357d6a` | `workers` `--mib 192` | 142 | 1,688 | 29 | 0 | held |
| `8357d6a` | `mixed` `--mib 192` | 143 | 879 | 20 | 7 | held |
| `8357d6a` | `coordinators` `--mib 192` | 144 | 472 | 20 | 15 | held |
| `8357d6a` | `lossy` | 90 | 416 | 18 | 4 | held |
| `8357d6a` | `crowd` `--workers 240` | 5120 |  |  |  | **stopped** in a storm of probes, and not judged (4) |
| `8357d6a` | `coordinators` | 13 | 1,044 | 25 | 12 | **broken**: p35 |
| `8357d6a` | `mixed` | 11 | 1,118 | 25 | 68 | held |
| `8357d6a` | `storm` | 41 | 1,995 | 91 | 17 | held |
| `8357d6a` | `database` | 17 | 902 | 25 | 10 | held |
| `8357d6a` | `disks` | 152 | 1,778 | 30 | 0 | held |
| `8357d6a` | `lossy` | 91 | 1,679 | 18 | 2 | held |
| `8357d6a` | `storm` | 44 | 1,749 | 77 | 36 | held |
| `8357d6a` | `storm` | 51 | 1,625 | 74 | 22 | held |
| `8357d6a` | `database` | 133 | 514 | 17 | 7 | held |
| `8357d6a` | `lossy` | 92 | 1,570 | 22 | 5 | held |
| `8357d6a` | `storm` | 101 | 1,350 | 76 | 26 | held |
| `8357d6a` | `storm` | 103 | 1,549 | 73 | 16 | held |
| `8357d6a` | `power_shared` | 5121 | 977 | 43 | 124 | held |
| `8357d6a` | `storm` | 132 | 1,428 | 70 | 20 | held |
| `8357d6a` | `lossy` | 93 | 1,571 | 19 | 2 | held |
| `8357d6a` | `storm` | 141 | 1,354 | 73 | 18 | held |
| `8357d6a` | `long_alone` `--seconds 200` | 72 | 118 | 4 | 6 | held |
| `8357d6a` | `long_alone` `--seconds 200` | 74 | 224 | 5 | 0 | held |
| `8357d6a` | `long` `--seconds 200` | 31 | 1,460 | 5 | 390 | held |
| `8357d6a` | `long` `--seconds 200` | 36 | 1,859 | 4 | 465 | held |
| `8357d6a`‡ | `mixed` `--seconds 60` | 4101 | | | | held |
| `8357d6a`‡ | `one_worker` `--seconds 60` | 4102 | | | | held |
| `8357d6a`‡ | `disks` `--seconds 60` | 4103 | | | | held |
| `8357d6a`‡ | `coordinators` `--seconds 60` | 4104 | | | | held |
| `8357d6a`‡ | `storm` `--seconds 60` | 4105 | | | | held |
| `8357d6a`‡ | `blackout` `--seconds 60` | 4106 | | | | held |
| `8357d6a`‡ | `database` `--seconds 60` | 4107 | | | | held |
| `8357d6a`‡ | `lossy` `--seconds 60` | 4108 | | | | held |
| `8357d6a`‡ | `relays` `--seconds 60` | 4109 | | | | held |
| `8357d6a`‡ | `backups` `--seconds 60` | 4110 | | | | held |
| `8357d6a`‡ | `retirements` `--seconds 60` | 4111 | | | | held |
| `8357d6a`‡ | `workers` `--seconds 60` | 4112 | | | | held |
| `6c1cb1c` | `long` `--seconds 200` | 3101 | 346 | 4 | 16 | held |
| `6c1cb1c` | `long_alone` `--seconds 200` | 3102 | 478 | 6 | 1 | held |
| `6c1cb1c` | `mixed` `--tamper` | 3103 | 886 | 21 | 3 | held |
| `6c1cb1c` | `backups` `--tamper` | 3104 | 2,637 | 23 | 1 | held |
| `6c1cb1c` | `database` | 3105 | 670 | 21 | 3 | held |
| `6c1cb1c` | `lossy` | 3106 | 1,945 | 22 | 6 | held |
| `6c1cb1c` | `coordinators` | 3107 | 962 | 29 | 12 | held |
| `6c1cb1c` | `disks` | 3108 | 1,524 | 33 | 0 | held |
| `6c1cb1c` | `relays` | 3109 | 3,499 | 54 | 0 | held |
| `6c1cb1c` | `retirements` | 3110 | 2,219 | 35 | 0 | held |
| `6c1cb1c` | `spills` | 3111 | 2,418 | 40 | 0 | **broken**: one query, whose spills were damaged twelve times (3) |
| `6c1cb1c` | `storm` | 3112 | 2,072 | 86 | 19 | held |
| `6c1cb1c` | `blackout` | 3113 | 806 | 27 | 52 | held |
| `6c1cb1c` | `alone` | 3114 | 453 | 16 | 59 | held |
| `6c1cb1c` | `workers` | 3115 | 2,023 | 31 | 0 | held |
| `6c1cb1c` | `one_worker` | 3116 | 2,277 | 20 | 0 | held |
| `6c1cb1c` | `calm` `--seconds 45` | 3117 | 1,512 | 1 | 0 | held |
| `49f1c6e` | `long` `--seconds 200` | 2101 | 4,619 | 5 | 24 | held |
| `49f1c6e` | `long_alone` `--seconds 200` | 2102 | 385 | 6 | 1 | held |
| `49f1c6e` | `mixed` `--tamper` | 2103 | 1,225 | 20 | 10 | held |
| `49f1c6e` | `backups` `--tamper` | 2104 | 2,716 | 16 | 2 | held |
| `3219d91` | `storm` `--seconds 60` | 1401 | 1,233 | 54 | 14 | held |
| `3219d91` | `backups` `--seconds 60` | 1402 | 1,520 | 16 | 0 | **broken**: p21 |
| `3219d91` | `database` `--seconds 60` | 1403 | 394 | 11 | 4 | **broken**: p23 |
| `62337f8` | `mixed`† `--tamper` | 1101 | 480 | 16 | 71 | held |
| `62337f8` | `one_worker`† | 1102 | 1,340 | 18 | 0 | held |
| `62337f8` | `coordinators`† | 1103 | 704 | 29 | 3 | held |
| `62337f8` | `disks`† | 1104 | 1,682 | 19 | 3 | **broken**: a mistake of the judge (1). Its excused 53000s were p22 |
| `62337f8` | `workers`† | 1105 | 1,592 | 22 | 0 | **broken**: the same mistake (1) |
| `62337f8` | `storm`† | 1106 | 1,363 | 89 | 9 | held |
| `62337f8` | `blackout`† | 1107 | 680 | 29 | 72 | held |
| `62337f8` | `database`† | 1108 | 753 | 31 | 2 | **broken**: p23 |
| `62337f8` | `lossy`† | 1109 | 1,624 | 23 | 91 | held |
| `62337f8` | `alone`† | 1110 | 822 | 24 | 172 | held |
| `62337f8` | `long`† `--seconds 200` | 1111 | 3,174 | 4 | 9 | held |
| `62337f8` | `long_alone`† `--seconds 200` | 1112 | 160 | 5 | 5 | held |
| `62337f8` | `calm`† `--seconds 45` | 1113 | 1,096 | 1 | 0 | held |
| `62337f8` | `mixed` `--tamper` | 1201 | 652 | 16 | 3 | **broken**: p23, p25 |
| `62337f8` | `backups` `--tamper` | 1202 | 1,515 | 16 | 3 | **broken**: p21, and a mistake of the workload (2) |
| `62337f8` | `lossy` | 1203 | 1,531 | 18 | 95 | **broken**: p24 |
| `62337f8` | `relays` | 1204 | 1,791 | 47 | 0 | **broken**: the same mistake (2) |
| `62337f8` | `retirements` | 1205 | 1,799 | 39 | 0 | held |
| `62337f8` | `spills` | 1206 | 1,780 | 39 | 0 | **broken**: p24, and a task whose spills were damaged twelve times (3) |
| `62337f8` | `coordinators` | 1207 | 1,107 | 31 | 14 | held |
| `62337f8` | `disks` | 1208 | 1,639 | 25 | 0 | held |
| a draft | `backups` `--seconds 25 --tamper` | 2 | 479 | 7 | 0 | **broken**: p21 |
| a draft | `relays` `--seconds 40` | 4 | 598 | 24 | 0 | held |
| a draft | `retirements` `--seconds 40` | 6 | 679 | 19 | 0 | held |
| a draft | `spills` `--seconds 40` | 8 | 780 | 20 | 0 | held |
| `2a11e0a` | `spills` `--seconds 60` | 1302 | 1,730 | 28 | 0 | **broken**: as it should be: one wrong answer, and transactions that were seen in part |
| `2a11e0a` | `power` | 5118 | 1,786 | 44 | 123 | **broken**, as it should be: transactions, and p29 |
| `2a11e0a` | `lossy` | 90 | 1,107 | 20 | 95 | **broken**, as it should be (5) |
| `2a11e0a` | `coordinators` | 13 | 854 | 25 | 8 | **broken**, as it should be (5) |
| `2a11e0a` | `mixed` | 11 | 1,000 | 21 | 21 | **broken**, as it should be (5) |
| `2a11e0a` | `storm` | 41 | 1,535 | 83 | 11 | **broken**, as it should be (5) |
| `2a11e0a` | `database` | 17 | 886 | 25 | 9 | **broken**, as it should be (5) |
| `2a11e0a` | `disks` | 152 | 1,457 | 31 | 0 | **broken**, as it should be (5) |
| `2a11e0a` | `long` `--seconds 200` | 31 | 1,746 | 5 | 407 | **broken**, as it should be (5) |
| `2a11e0a` | `long_alone` `--seconds 200` | 72 | 142 | 4 | 5 | **broken**, as it should be (5) |

p21 to p25, p29, p31, p32, p35, p42, p49, p51 to p53 and m8 were found here. [The journal](bugs/) tells of each.

1. A commit now looks for a rival's keys in a query of its own, and the judge took that query's row for the write's. It now reads only the write's rows.
2. A query had two columns named `count`, which `COPY TO` rightly refuses. One has another name now.
3. The scenario damages spill files on all workers for many seconds on end. A task that fails twelve times ends its query with XX001, and no row is wrong.
   That is c22.
4. After groups of workers had been cut off, the 240 took 27 cores for four minutes and opened 1.26 million connections, long after the last
   fault. They also filled the kernel's table of tracked connections, which the check needed for its cuts and which then dropped packets. So
   the run cannot tell the engine's part (m7) from the check's. `crowd` now tracks none.
5. For the count of allowed errors before the fixes. That program has no transactions, which breaks several promises.
6. Under false statistics, plan version 1 joined `scans` to itself first, which makes 1.8 billion rows, and the session had `adaptive = off`. The query filled a
   worker's 2 GiB and ended in the error that E2 promises. With adaptation on, its other three runs took under 7 s. The judge knows no excuse for a 53100, and was given none.
   It is not a bug: that session had turned off what mends such a plan, no answer was wrong, and no other query failed.
7. A preloaded library moved each process's wall clock every 6 s, by up to two days. No answer was wrong, no write was lost and no lease ran out by it. Times in
   the log were out of order, and two queries that were taken over got 57014, since the new owner took them to be over 12 hours old (p43).
8. One read of 1,288 statements, with `adaptive = off` and `file_statistics = off`, needed 1.8 of a worker's 2 GiB of disk. It looks like note 6, but
   its plan was not inspected. All else held.
9. Two of four workers were draining when a coordinator was restarted. It had never seen them, so it gave up writes of three copies after 2 s, with 53000.
   That is p49, whose fix came later.
10. A coordinator was cut off from all workers for 73 s, just as a transaction was to commit. The documents allow it to fail after 45 s. But it failed
    once the workers were back, with 40001 and "the write has lost every copy of a new file", and no copy was lost. The transaction is in neither table. That is p52.
11. The only coordinator was paused for 70 s, and nothing else was struck. The workers' pings give up after 60 to 70 s, so all four joined anew and their outputs
    counted as lost. A streaming query over a window with ties ended as in p18, after 85,654 right rows. That is p51.
12. Two seconds after an isolation of 5 s, one of three coordinators took the database to have lost commits, and started again. The database had no standby,
    had last crashed 25 s before, and alarmed no other coordinator. Nine statements failed, which breaks C7. No answer was wrong and no write was lost. That is p53.
13. The new excuse for a missing quorum read the sets of replicas from `cluster.log`, but a node's first run logs to `logs/`. So it knew no set, and excused nothing: one 53000 and
    two 08007s, each after 45 s with two of four replicas away. `--tamper` also called `stale_table` missed, since the record had one look at a table and the forgery changed nothing.
14. All workers were killed three times during a cursor's `EXCEPT ALL`, which had released 1,637 rows when it ended. It failed with p18's 40001, which blames a `LIMIT`, a window with ties or a
    volatile function. The query has none. `typing/sets.rs` numbers the copies of each row with `row_number`, which, by reading, counts as a window with ties. The documents do not
    name that case. It is not new. To see it, put `EXCEPT ALL` or `INTERSECT ALL` of 600,000 wide rows under an `ORDER BY` in `test_p18_…`: both fail, also on the program
    from before the quorum, and plain `EXCEPT` goes on. Without the `ORDER BY` all three went on.
15. A coordinator was cut off from the catalog's database for 7.5 s, half a second after the database had come back from a crash. It logged a failed renewal of its lease only 10.2 s after
    the cut began, and 2.7 s after it had healed. The other coordinator failed its queries 0.1 s later, and 0.1 s after that it had the catalog again. Four statements got 55006.
    The documents allow that after 10 s, and the judge after 8 s, where this fault counted 7.94 s. The judge was left as it is. The likely cause is a renewal that waits on
    a dead connection for the 10 s of `TIME_TO_ANSWER`, which `40717ff6` has too. It was seen once, and not tried on an earlier program.
16. `true_counts` took a query with one written join to have no other, and bounded each count by that join's filtered inputs. Late columns add a join with the whole table, so
    it rejected true counts, such as the 200,000 rows of `scans`. All else held in those four runs. The judge of `7693689`, which judged that commit's runs, accepts all four records, but
    allows any count up to a table's size. `307e0b2` is stricter. It accepts three, and still rejects the true count of 59101, since it expects no fetch in a query with `EXISTS`.
17. Five spilling joins and windows failed with 53200, each for an allocation of about 15 MiB on a worker of 256 MiB. The same queries had finished at other times in the run, so this breaks E1.
    The size matches the exchange writer's run of 16 MiB, which is now one allocation and which no retry made smaller. That cause was found by reading.
    It looks new. The program from before the rebuilding held on seeds 59104 and 59142, and started a task again for memory once in each. `95e3a04` held on 59104, with 6 such starts. The broken run had 62,
    but also twice their statements. **`7693689` has no fix for it**, so its two runs of `spills` that held show only that the failure is a race. The fix is `01fc76e`.
    Two runs with it held, at `dc98126`. That does not prove it, since three of four held without it.

## After joins in place, changed rows and the gateway

The checker wrote none of the code. All 23 runs had fresh seeds, on a machine whose load was mostly between 40 and 140.
None had a wrong answer, a lost or doubled write, a hang or a passed budget. The highest peak was 235 of 256 MiB.
One query failed where the documents promise that it goes on: [a drain races its reader](bugs/a-drain-races-its-reader.md). That is open.

### What is promised, and how it was checked

| Promise | Check |
|---|---|
| Exact rows, each sent once, also from joins in place and their pivots, groups without a shuffle, broadcasts along a tree, skew by key and divided windows | Against DuckDB. For a window with ties, that its numbers and neighbours fit one order. |
| The memory budget, and a record of every pivot | Each worker's `VmHWM`, and a row for each plan version. |
| A load with strays, `UPDATE`, `DELETE`, `MERGE`, `CLUSTER BY` and `VACUUM` lose and double nothing | On 1.8 million rows: each command's count, then a grouping and a join, against DuckDB. |
| A gathered insert is whole, visible once confirmed, and gets only its own error | Eight feeders, with 3% repeated keys. All is read back after a kill of all coordinators and workers. |
| `COPY FROM STDIN` adds all rows or none | The same reading. A fifth of the copies end on a bad line. |
| Behind a gateway, one fault of a coordinator costs only an open transaction's changes | Errors by cause, below. **Broken once.** |
| The fifth promise | Not checked: it needs an idle machine. |

### The runs

*Directed* runs used a script that is not kept. It kills and pauses two nodes at a time, for up to 5 s, and stops coordinators with SIGTERM.

| Commit | Run | Seed | Statements | Result |
|---|---|---|---|---|
| dd7a4087 | `gateway`, `gateway_storm` | 73102, 73106 | 490, 1,018 | Held |
| | `spills`, `changes` | 73104, 73107 | 609, 804 | Held |
| | The write checker with changes | 73301 | 1,006 | Held |
| | Directed: reads and writes, with and without a gateway | 73201, 73202 | 2,255, 3,156 | Held |
| | Directed: trees and joins in place on 20 workers | 73203 | 56 | Held |
| c12c15ef | `gateway`, `coordinators`, `spills` | 73222, 73226, 73224 | 660, 863, 1,593 | Held |
| | The write checker with changes | 73302 | 1,120 | Held |
| | Directed: divided windows, under 48 kills and 20 pauses of workers | 73211, 73214 | 119, 13 | Held, with no error |
| | Directed: the same through a gateway, while coordinators fail too | 73212 | 77 | **One needless 40001** |
| | Directed: the same under 32 drains alone, to repeat that error | 73216, 73217 | 14, 33 | It did not repeat |
| | Directed: trees, joins in place and 108 splits by key on 20 workers | 73213 | 297 | Held, with no error |
| | Directed: reads and writes, with and without a gateway | 73215, 73218 | 382, 657 | Held |
| 4e435119 | `gateway_storm`, `changes` | 73232, 73233 | 1,158, 843 | Held |
| | Directed: reads and writes through a gateway. No window was divided. | 73231 | 3,005 | Held |

`spills` 73224 was begun twice. The first was stopped within seconds, unjudged, to look into the failure.

### The errors that faults caused

These are of the last two commits, in the runs in which coordinators failed, but for the write checker's.

| | Statements | Errors |
|---|---|---|
| Through a gateway | about 5,200 | 8, all 40001: six transactions lost their changes, one stream met two faults, and one met the race. |
| Direct | about 2,450 | 118: 114 lost their coordinator to a kill or a drain, three were sent on to another, and one found the catalog away. The directed runs also had 40 refused logins. |

### Old tests that changed since 49744973

No assertion on an answer, a loss or a budget was removed or loosened. This is by reading.

| Test | Verdict |
|---|---|
| `true_counts` | Stricter, with one exception. After a swap or a reorder, a fetch's sealed count may be anything up to its table's size. Before, it had to be that size, or at most the join's larger side. |
| p17, p27 | They now test another promise, that of the gateway. A direct connection is as before, and is listed as a limit. |
| p52, a20, a31 | The same assertions, no longer expected to fail. p52 and a31 are long, and were not run in this check. |
| `--catalog-wait-seconds 45` | It keeps the scenarios as strict as they were. So none runs the new default, which `test_catalog_wait.py` covers. |
| The simulator's lookups | The same 3,000 seeds are judged. A rare branch may now be reached within 30,000, which is a looser demand on the workload. |
| The thrash checker | The same for the old kinds of pivot. Each `shuffle_to_in_place` must be paid for, and so allows six more pivots, within the same cap. |
| The exchange's memory tests, and `lost` in `harness/disks.py` | As strict. |
| `test_membership.py` | As strict: it waits for the state `lost`, where it waited for the row to go. |

Not checked: losses of power, faults of over 30 s, more than 20 workers, the placement of stripes, that `VACUUM` erases bytes, and TLS through a gateway.

## After packs, parking, time travel and backups

The checker wrote none of the code, and brought [the list](../tests/checker/PROMISES.md) up to date first. Every run had a new seed and six cores, which it shared with
two or three others, on a machine whose load was between 10 and 750. **No answer was wrong, no confirmed write was lost, nothing hung, and no worker passed its budget.**
Every error had a cause that the documents allow. Four runs of the first pass ended badly by mistakes of the check itself, which the notes explain.

### The directed runs

Their script is not kept. It gave new workloads to the clients, faults and judges of `tests/checker`, with data drawn from the seed, and answers from DuckDB.
Each query drew a route, false statistics and `pivot_chaos`. Where tables were stored, a fifth of the scans read a changed table `FOR SYSTEM_TIME AS OF` before the change.

| Workload | Queries |
|---|---|
| keys | 52 joins, groups, windows and set operations on 800,000 and 500,000 rows, a fifth of the former with one key. 14 kinds of key: negative, around zero, at both ends of `int` and `bigint`, 30% NULL, multiples of 2^20, decimals of 18, 24 and 36 digits, dates and timestamps. Some join two types. |
| slow | Nine like those, whose readers take far longer than their writers. |
| rewrites | 13 sums over many-to-many joins, 12 of them of products; six anti, semi and left joins of sorted tables; six `ASOF` joins with a hot key and NULLs; nine sorts and ordered aggregates with long, tied and NULL keys. |
| aside | Five such joins of 14 and 10 million sorted rows, about 3 million of them with one key. |
| scene | Eight rounds. A backup is made, `cpu_budget` parks a join, its tables are changed or dropped and half of the time vacuumed, a worker fails or loses its disk, and the join is resumed. The tables then come back from the backup, an earlier time or `UNDROP`, and are joined again. A fault is aimed at each backup and restore. |

### The runs

Seeds are 941 or 942 and the two digits. Cells give queries or statements, and faults. *All* is every fault of the first scenario. *Safe* leaves out those that lose a disk.
Unless a note says otherwise, every promise held.

| Run | Workers × slots, faults | Seed | `0b5f85c3`, 941… | `e93bc199`, 942… |
|---|---|---|---|---|
| `writes.past` | Its own | 01 | 1,513, 25 | 1,513, 25 |
| `writes.backups` | | 02 | 570, 25 | 541, 25 |
| `parking` | | 03 | 125, 30 | 135, 30 |
| `takeover` on PostgreSQL | | 04 | 118, 20 | 143, 20 |
| The independent check's `mixed`, with `--tamper` | | 05 | 385, 19 | 550, 13 |
| `writes.upkeep` on PostgreSQL | | 06 | | 520, 20 |
| The independent check's `gateway` | | 07 | | 1,894, 4 |
| `operators` | | 08 | | 67, 18 |
| keys | 9 × 16, none | 10 | 55, 0 | |
| rewrites | 5 × 2, none | 11 | 71, 0 (1) | |
| keys | 9 × 16, all | 12 | 190, 30 | 165, 30 |
| keys, stored and parked | 9 × 16, safe | 13 | 107, 24 (2) | 144, 24 |
| keys, mostly by the shell | 9 × 16, those of `takeover` | 14 | 112, 16 | 123, 16 |
| slow | 5 × 16, kills | 15 | 32, 25 | 31, 25 |
| rewrites, stored | 5 × 2, safe | 16 | 115, 24 (2) | 114, 24 |
| rewrites, stored and parked | 6 × 16, safe | 17 | 71, 16 | 83, 16 |
| slow, with a debugger on one worker | 5 × 16, kills | 18 | 29, 20 | 24, 20 |
| scene | 6 × 16 | 19, then 29 | Seven rounds (3) | 16 answers, 32 |
| aside, with a larger hot key | 6 × 4, kills | 20 | 33, 20 | |
| keys, in 256 MiB | 18 × 5, kills | 21 | 59, 20 | 62, 20 |
| keys | 18 × 128, kills | 22 | 55, 12 | |
| aside | 6 × 8, kills | 23 | 23, 12 | 24, 12 |
| keys, with 1.6 million rows in one row group | 16 × 128, kills | 24 | 42, 6 | 28, 6 |
| rewrites, only the sums | 5 × 4, kills | 25 | | 58, 25 |
| keys, from 40 clients | 9 × 16, kills | 26 | | 201, 10 |

1. The judge rejected all 13 `ASOF` answers, and **DuckDB was the one that was wrong**: it matched 1,245 rows whose time is NULL. A binary search in Python gave Pivotwell's
   answer for `<=`. Later runs show DuckDB no NULL time, and it agrees on all four inequalities.
2. `nothing_left_behind` is written for external tables, and named copies of stored files that had come to another worker. Each of those files had exactly two copies.
   All else held. Later runs on stored tables leave `tables/` and the catalog's replicas out of that check.
3. The script failed in its eighth round, since `RESUME` found its query finished. A query that shows as `parked` can still end, which this one did 0.1 s later.
   The manual does not say so. The script now counts that case.

`mixed` caught all 14 forgeries that its records allowed, in both passes.

Two small fixes of the program followed `e93bc199`, and **only a sample was repeated after them**, at `4956811a`. The commits from there to `e172ff4b` change only tests and the journal. All five runs held.

| Run | Seed | Queries or statements, and faults |
|---|---|---|
| `writes.past` | 94301 | 518, 10 |
| `writes.backups` | 94302 | 265, 10 |
| keys, as in run 12 | 94312 | 99, 12 |
| rewrites, as in run 17 | 94317 | 37, 8 |
| aside, as in run 23 | 94323 | 13, 5 |

### What was reached

Queries of the directed runs that completed; of those, how many overlapped a fault; and how many had a task run again, which parking causes too.

| Case | `0b5f85c3` | `e93bc199` |
|---|---|---|
| keys and slow, with no relay | 335, 262, 47 | 384, 346, 68 |
| The same, with a relay by `fetch` | 94, 68, 16 | 118, 111, 46 |
| The same, by `grid` | 244, 183, 52 | 265, 243, 68 |
| The same, with `split_skew` | 152, 120, 38 | 153, 141, 57 |
| `aggregate_early` | 85, 77, 23 | 111, 98, 42 |
| The same, under a sum of products | 36, 31, 6 | 68, 56, 24 |
| Anti, semi and left joins that ran in place | 22, 19, 15 | 19, 15, 14 |
| The same, with a slice set aside | 5, 3, 5 | 7, 5, 7 |
| `ASOF` | 30, 27, 8 | 35, 27, 7 |
| Sorts and ordered aggregates | 49, 41, 3 | 53, 47, 5 |
| Parked and resumed | 42, 39, 35 | 44, 42, 36 |
| Of an earlier version | 101, 69, 12 | 94, 83, 11 |
| Taken over | 12, 12, 1 | 10, 10, 1 |

At `e93bc199`, `backups` confirmed 27 backups, 26 of them under a fault, and restored three. The scene resumed seven queries whose tables had changed or gone, and restored 16 tables.

No system table shows the following, so a debugger counted them on one worker, for under a minute at a time. They were reached, but how often in all is not known.

| Code | `0b5f85c3` | `e93bc199` |
|---|---:|---:|
| Keys without their bucket's bits are unpacked, and copied | 694, 103 | 88, 69 |
| A reader has nothing left to read but a lost output, and waits | **2** | **1** |
| Runs are interleaved, in run 24 | 13 | Not counted |
| A sum is multiplied by its factor | Not counted | 557 |

One small flaw was found, and is open: `system.query_discards` gives the reason `takeover` to some outputs that a killed worker took with it, on a cluster whose only coordinator never failed.
That is the default in `scheduler/src/expenses.rs` for a holder that has not been blamed.

### Not checked

- The fifth promise, and every other time.
- Packs by themselves: no count tells them from the relays that they serve. Waiting readers were seen only three times, and not followed to their ends.
- More than 18 workers, separate machines, losses of power, faults of over 30 s, and 200 queries at once. Routes were forced, and not the planner's choice.
- Backups to S3 or with `ADOPT`, clones, and earlier versions on full disks.
- Leaks, but for `mixed`'s grants and restricted view. No row policy or attached catalog met a fault.
- The scenarios `surprises`, `hostile`, `crowd`, `keys`, `loads`, `new_files`, `outside` and `transactions`. The others ran far shorter than by default.
