# What did the checks of the fixes since `3936fd77` find?

## Failed runs of the suite

All were on a machine with a load of three times its cores, or more.

| Commit | Failed | Cause |
|---|---|---|
| `81e85038` | `all_row_groups_of_a_slice_…`, and p55 in `test_lost_journal.py` | Their scenes depended on their pace. |
| | The statements' fuzzer | Its `TRUNCATE`. |
| `3c86ffc3` | The checker's scenario `keys` | A bug of [sto5's fix](bugs/sto5-a-keyed-write-that-never-commits.md). |
| | `test_a_shuffle_counts_its_rows_bytes_and_peers` | [run10](bugs/run10-a-shuffles-time-is-undercounted.md). It was also the only failure of a quiet run on `4d93c5f0`. |
| | An expected failure of p41 passed | Not proved. Bounds could skip the lost file, or a copy could reach the disk that was emptied first. The scene now rules out both. |
| `f60f7d3e` | The build | A missing import. |
| `844c1bba` | Five of q134's checks of plans, and `test_explain.py` | q134's fix showed an internal name in plans. |
| | q5 in `test_views.py` | ops43's first fix passed over every view that has today's mark. |
| `85c368e5` | The build | Two branches each changed one export. |
| `5d995b25` | `test_ops54_a_disk_speaks_…` | [ops60](bugs/ops60-workers-renamed-right-after-a-recovery.md), a race in the product |
| | `test_explain.py` | [sql37](bugs/sql37-a-constant-that-explain-cannot-write.md) |
| `049e9064` | `test_a_sleeper_uses_nothing_…[False]` | Its scene. The sleeper's query came after the copy, and reserves new ids if its own are overtaken and a second old. It had then seen a lost commit, and rightly started again. A delay forced that. It now stops wholly before the copy is made. |
| | `test_gap3_a_coordinator_that_is_cut_off_…` | Its partition leaked. `parted` knows packets by their socket's group, which a closed socket lacks, as two bare sockets showed. The new primary's record reached the cut-off worker 3.1 s late, when TCP sends for the fifth time, so `55000` was right. Killing the sender did not force that, but a wait of 4 s after the commit did, in 3 runs of 3. The test now uses `cut`, which marks connections, and passed all 3. |
| | `test_r6_a_pivot_after_starting_over_…` | [run26](bugs/run26-a-deep-recursion-recovers-too-slowly.md), a slow recovery in the product |
| `049e9064` | The exports' fuzzer | It read and stored a NUL, which the fix of cli37 refuses. |
| `97672b91` | `test_a_wrong_catalog_serves_nothing_…[empty]` | It deleted a `cluster` file with the wrong id, which since ops66 is never written. The workers now return without that help. |

`366277be` passed, under a load of 50 to 230, and so did `f1659985`.

A second reader found run10's test looser on slow runs, since it leaves out two kinds of thread. That of p41 is [reviewed below](#a-second-reading-of-the-changed-tests).

## The suite with twice its processes

These are all runs of the first phase of the Python tests with 32 processes, on 32 cores that other work kept at a load of 55 to 240.

| Commit | Passed | Failed | Seconds |
|---|---|---|---|
| `1de9561b` | 8,107 | | 773 |
| `1de9561b` | 8,107 | | 812 |
| `1de9561b` | 8,106 | s41, by a remainder of [n35](bugs/n35-a-restarted-node-finds-its-port-taken.md) | 719 |
| The same with that fix, `9d333f56` | 8,108 | | 564 |
| The same | 8,108 | | 641 |
| The same | 8,108 | | 533 |

The scheduler's simulator passed 100,000 seeds from 74000000 on `f1659985`.

## Independent tests

| Of | Commit | Found |
|---|---|---|
| The operator's tools | `3936fd77` | ops15 to ops23 |
| The clients | `3936fd77` | cli9 to cli18 |
| Load and faults: about 24,000 statements, 666 faults | `3936fd77` | rec14 to rec21, by probes. The record had no loss or wrong answer. |
| The fixes of hiding views and of the suite | | Remainders of sec5 and n36 (run7), and two regressions, of which n10's is open |
| The fixes of the catalog and of exports | `3c86ffc3` | ops24 to ops36. 6,769 confirmed inserts outlived 96 losses of the catalog and 26 failovers. |
| The fixes of SQL and clients: about 25,000 statements | `3c86ffc3` | sql14 to sql18, cli19 to cli22. None of 969 Flight SQL transactions was half committed. |
| Load and faults: 17 runs, 82,526 statements, 567 faults | `3c86ffc3` | rec22 to rec28 and sto10. The record had no loss, wrong answer or hang. One run failed by rec26, and two as coordinators exited while the catalog's disk failed. |
| Load and stalls: 11 runs, 20,529 statements, 402 faults | `366277be` | run11, run12, run14, run15, big4, rec29 and rec30. No row was wrong, doubled or lost. |
| Java, Go and Python clients, and the console | `366277be` | cli23 to cli31, sec12, sec13, con15 and con16. None of 13,139 transactions under 241 faults was lost or partial. |
| The operator's tools | `366277be` | ops40 to ops51. 10,782 confirmed inserts outlived ten runs under faults. |
| The fixes of files and of hiding views | `844c1bba` | lak18 to lak22, sec14 and sec15. Five came from the fixes. |
| The fixes of SQL and of stalls | `844c1bba` | sql24 to sql26, and run16 |
| The fixes of Flight SQL and of the catalog | `844c1bba` | ops52, and cli32 to cli34. None of 2,013 transactions was split, lost or doubled. |
| Load, lost power and clocks: 33 runs, 93,414 statements, 1,142 faults | `1de9561b` | run17, run18, sto12, sto13, and rec31 to rec36. The record had no wrong row, loss or hang. Two runs failed by the test's own harness. 18 ordered answers of up to 623 s were exact. |
| The fixes of files, hiding views and SQL | `1de9561b` | lak23 to lak26, sec16, sec17, sql27 and cli35. sec13, sec15, sql23, sql24, sql26, cli19, cli20, cli22 and k77 held. |
| The operator's tools | `1de9561b` | ops57 to ops59. ops25, ops37, ops39 and ops43 held. Of 93 random histories, one failed by a refused `RECOVER`, eight ended unchecked and three were stopped. Nothing was lost in 16 runs with two primaries. |
| Other cases of the known bugs | `1de9561b` | led19, cli37, gap10, and sql28 to sql31 |
| Load, with stalls aimed at pivots, relays and ordered answers: 35 runs, 49,533 statements | `5d995b25` | run20 to run23, sto15, and rec37 to rec39. The record had no wrong, doubled or lost row, and no hang. One run failed by the test's own harness. run18, run19, r12, rec29, rec31 to rec33, rec35, rec36, sto12, c34 and n26 held. |
| The operator's tools: 40 sequences, 113 recoveries, 32 upgrades | `5d995b25` | ops62 to ops67, three of them made by fixes. ops50, ops56, ops58 and sto13 held. |
| Drivers under cuts, and the fixes of SQL | `5d995b25` | cli40 to cli42, sec18, sql35 and sql36. cli32 did not hold in 26 of 724 runs. cli29, cli36, k79, n43, n26, a33, c47, sql27, gap10 and sec17 held. |
| The next fixes of Flight SQL: 722 random runs of Go, 1,151 of ADBC | Drafts on `6d9dcc61` | cli43 to cli46, three of them made by fixes. No random run went wrong. |
| The next fixes of SQL and files | The same | run24, run25, sql38, sql39, cli47, lak28 and lak29, six of them made by fixes. run20 to run22, sql31, sql32, sql34, sec18, lak3, lak4, lak20, lak26, lak27, cli38 and cli39 held. |
| The next fixes of the catalog: 68 disasters, 76 renamings, 386 inserts beside an export and a drop | The same | ops69 to ops72 and sto16, all gaps that the fixes had left. ops59, ops60, ops64 and ops65 held. |
| The fixes of those finds | `044f2de5` | ops73, sto17, sql40 and run27. sql37, sql39, run25, rec39, cli32, cli35, cli43 and cli45 to cli47 held. ops70, rec37 and lak29 were barely tried. |
| [Load and faults](record-of-044f2de5.md) | `044f2de5` | rec40 |

The reports of ops18, rec14, rec15 and rec18 to rec21 were lost with a machine before anybody had worked on them. They must be found again.

Three leads about the operator's tools became [ops53](bugs/ops53-a-damaged-cluster-file.md), [ops54](bugs/ops54-a-recovery-refuses-renamed-workers.md) and [ops55](bugs/ops55-renamed-workers-and-an-emptied-disk.md).

Leads that nobody has followed, each seen once or twice:

- A cursor beside a Flight SQL transaction, named like one inside it, is confirmed and dropped.

Leads on `5d995b25`:

- Coordinators that are upgraded just after several were killed exit, and name a dead one. A second start works.
- `row_number() OVER ()` over a series of timestamps took 0.5 s for 20,000 rows, and 5.5 s for 40,000.

Leads on `1de9561b`:

- Five uncommitted writes stayed `finished`, one of them after a lagging failover and `RECOVER`.
- An export of 27 GB to one file filled a worker's disk of 1 GiB.
- By reading, a task that needs a whole worker fails once other users' tasks have come in beside it 12 times. A scan of a 96 MiB page on 256 MiB, beside six and ten users, did not show that in 49 tries.

### Errors under load, by cause

On `3936fd77`, faults caused 1,983 errors in 114,467 statements under 1,018 faults. The run on `366277be` had more faults for each statement, and another mix.

| Cause | Errors on `366277be` |
|---|---|
| No connection could be made | 684 |
| Asked for: a cancel, a timeout, a conflict or a division by zero | 480 |
| p17 | 84 |
| n20 | 8 |
| A page that was lost with its worker and its coordinator | 5 |
| p18, n23, rec29 | 2 each |
| rec30, and a 53100 that is probably n21 | 1 each |

| Cause | Errors on `1de9561b` |
|---|---|
| No connection could be made | 5,304 |
| Asked for | 2,071 |
| n23 | 976 |
| p17 | 793 |
| n20 | 52 |
| A page that was lost with its worker and its coordinator | 22 |
| rec34 | 10 |
| p18, and the death of every coordinator | 9 each |
| run18 | 8 |
| p27 | 4 |
| rec29, rec31 | 2 each |
| rec36, and one that the checker took for rec6 | 1 each |

| Cause | Errors on `5d995b25` |
|---|---|
| No connection could be made | 3,689 |
| Asked for | 1,177 |
| p17 | 537 |
| n23 | 459 |
| n20 | 25 |
| p18 | 6 |
| A page that was lost with its worker and its coordinator | 5 |
| rec39 | 2 |

## The last checks of SQL

The reproductions that the independent tests of SQL and of rights had first written, 55 with their controls, passed on `6d9dcc61`.

The statements' fuzzer drew 72,000 new statements, from seeds 9000001 and 9100001 in blocks, on a release build with the dialect of `6d9dcc61`. The time did not suffice for 100,000.
The fixes of run24, run25, sql38 and sql39 came later. With the first three, 1,000 more from seed 9500001 found nothing.

| Statements | Verdict |
|---|---|
| 61,867 | The same rows, names and types |
| 10,095 | Invalid in PostgreSQL |
| 0 | Other rows or columns |
| 35 | 54001, too complex. No earlier build was asked. |
| 2 | Accepted where PostgreSQL refuses: `->>` of a text, which the dialect allows |
| 1 | Seed 9021351: 22025 for an `ESCAPE` of several characters. PostgreSQL does not look at it, since each text is NULL. |

On `044f2de5` it drew 100,000 more, with the seeds 11000001 to 11100000: 27,500 on a quick build, and 72,500 on a release build.
The last fixes of sql36, sql38 and sql40 came later, and were not fuzzed.

| Statements | Verdict |
|---|---|
| 86,058 | The same rows, names and types |
| 13,872 | Invalid in PostgreSQL |
| 0 | Other rows or columns |
| 65 | 54001, too complex. No earlier build was asked. |
| 4 | Accepted where PostgreSQL refuses: `->>` of a text |
| 1 | Seed 11050655: the same 22025 for an `ESCAPE`, which the fuzzer counts as a failure |

Three old tests changed with the fixes of c47, sec17 and n8, and a second reader found none weaker.

| Test | Change |
|---|---|
| `tests/sql/select.sql`, a series too long to be made | Its six billion items are now counted, until the time limit. It expects the same 53200 of a series whose parts are too many. |
| n13's log | One line for a table and its view became two, with the same facts. |
| The expressions' fuzzer | It excuses less: Julian days, and the zeros of `greatest`, `least` and `nullif`. |

## A second reading of the changed tests

The reader had written none of these changes.

| Test | Was it as strict as at `3936fd77`? | Now |
|---|---|---|
| `test_takeover.py`, the sleeper | Nearly. It demands the whole answer in the place of an error, but no longer looked at the reader's adaptation log. | It checks that the log has kept its rows and has every version. |
| `test_histories.py`, ops1 | Stricter. The first `RECOVER` must be refused. | |
| The catalog's simulation | No. It excused a last refusal after any acceptance, or with any former replica away, and did not look at what the catalog then had. | See below. |
| `RESUME` in `test_stored_faults.py` and `checker/writes/upkeep.py` | Yes. It sets the scene that led12's fix needs, and no assertion changed. | |
| `runtime/src/disk.rs` | Yes. Two assertions name `Outgrown` as exactly as they named `Query`, with the same SQLSTATE. | |
| p41's scene | Yes. It loses more, and expects the same error. | |
| `test_lost_journal.py` | No. It cut no journal in the middle. | A new test cuts at a client's checkpoint. That client must get the whole answer, and a later one 40001. |
| s50's warning | No. It had no test. | It has one, for the state in which it is still given. |
| p26's home of a catalog | No. Two last assertions passed whether or not it was noted. | One needs a start with one of two workers, and the other a backup that an unproven standby is refused. |
| `test_remainders.py`, `test_flight_reconnections.py`, `test_untyped_values.py`, `test_key_queries.py`, `test_history_of_writes.py`, `test_early_limits.py`, `test_long_lists.py`, the expressions' excuses | Stricter. The lines that went were marks of expected failures, excuses, and code that moved to `harness/`. | |
| The replaced tests of cli32, cli35, ops41, ops53, run19, lak20 and lak23, and `await_one_commit` | Yes, or they had asserted a fault. | |
| The trials of ops40 and ops41 | Stricter. The first `ACCEPT` must be refused, and all that followed is still checked. | |
| n8's Julian day, and its excuse | As at `3936fd77`, since that part of the fix was undone for sql36. | |
| The simulation's `write_off_changes` | No: it is a new excuse, for [ops61](bugs/ops61-a-given-up-worker-beside-emptied-ones.md). It covers only changes of which no copy is left, and is bounded. | |
| sql25's test | Stricter on memory. But its backtrace need only name a frame of the standard library, and not one of ours. | |
| `test_non_interference.py` | Yes. The old views allow the same classes of error. Only the new ones, over NaN and infinity, may also give 0A000. | |
| `test_catalog_quorum.py` | Yes, for the new rules: three drain of five, not of four, since a quorum no longer shrinks to one, and a recovery hears every replica. | |
| `test_many_workers.py`, `harness/proxy.py`, the simulator's `node.rs` | Yes. No assertion changed. The first stops all six workers at one moment, and the last adds stalls. | |

If there is one history and the last recovery gives no proof, the simulation now demands that the catalog has every confirmed change. It excuses the missing proof only if a replica of the final set is away,
or if the rest of the history was forced and may be a trial's. That excuse is wider than before in one case, which is [ops41](bugs/ops41-a-rehearsed-recovery-replaces-the-catalog.md)'s cost:
an unconfirmed first commit after a doubtful proof. A second reader found it justified, but too wide, since `may_be_a_trial` did not check that the history was forced without the replicas.
It now does, from the disks themselves: no quorum of the catalog's set may have a commit of the forced part.
A third reader found that this only adds a condition to the old excuse, and that the change altered no assertion of an older test.

Of two bugs of the [unreleased work](unreleased-work.md), one showed here and is [sto11](bugs/sto11-small-files-move-back-and-forth.md). The drain that races its reader had been fixed with
[run1](bugs/run1-a-reader-is-not-woken.md). Its new test in `test_takeover.py` passed ten times, and was not run without the fix.
