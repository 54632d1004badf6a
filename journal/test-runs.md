# Runs of the checker, the fuzzers and the simulator

[The tests' README](../tests/README.md) has the commands. Paths of tests are under `tests/`.

## Writes beside an operator's work

`scripts/python -m tests.checker.writes.upkeep` updates tables by replacement while rows are inserted, retires and empties
workers, fails syncs, loses disks between a copy and its commit, and makes backups. Then it kills all nodes and loses the
catalog twice: once it is recovered from the first backup, and once the last but one is accepted. Seeds 1 and 2 were run on the code of p16's
fix, and 3 and 4 with the archive in one file and the fixes up to p40. In all of them **every confirmed row was there exactly once**.

| Catalog | Seed | Faults | Confirmed inserts | Confirmed updates | Retirements | Failing syncs | Disks lost before a commit |
|---|---|---|---|---|---|---|---|
| SQLite | 1 | 60 | 590 | 73 | 7 | 17 | 12 |
| PostgreSQL | 2 | 60 | 651 | 59 | 3 | 19 | 11 |
| SQLite | 3 | 60 | 515 | 49 | 6 | 18 | 11 |
| PostgreSQL | 4 | 60 | 407 | 44 | 11 | 15 | 6 |

An earlier, shorter run broke `no_needless_failure` with [p35](bugs/p35-a-stopping-coordinator-blames-its-catalog.md).
`bugs/test_upgrade.py` kills the upgrade of a cluster that `2a11e0a` made: on SQLite at each write, and on PostgreSQL in each migration.

## The checker's last runs

The independent check has [its own record](promise-check-runs.md#runs).

`scripts/python -m tests.checker.everything --seed 7001` was run once on `fdbcb37`, by someone who wrote none of the engine. It took 17 minutes
on twelve cores, which it shared with the independent check. **Every check held in all fifteen runs**, over 20,101 statements and 1,401 faults.
The highest peaks were 179 of 192 MiB and 225 of 256. Of the independent check's 27 runs on that commit, three were broken, each by errors and none by a wrong row.

`scripts/python -m tests.checker.everything --seed 6001` was run once on `04ec524`, three runs at a time, by someone who wrote none of the
engine. It had 25,458 statements and 1,390 faults. Twelve runs held. **Reads, operators and surprises each broke `nodes_recover`**, by
[a mistake of the checker](bugs/t12-a-new-disk-is-taken-for-a-crash.md), and no other check. With that mended, all three held on `a12c702` with the same seed.

Before that it was run once on `e36819e`, with seed 1, by someone who wrote none of
the engine. It took 8 minutes on 32 busy cores. **Every check held in all twelve runs**, over 31,450 statements
and 1,200 faults.

| Run | Faults | Statements | Highest peak, MiB | `40001`, `58030` and `23505`, where the judge allows them |
|---|---|---|---|---|
| Reads | 300 | 2,298 | 162 of 192 | |
| Operators | 120 | 928 | 167 of 192 | |
| Surprises | 120 | 1,184 | 162 of 192 | |
| Hostile, beside 59 attacks and 62 restarts that workers made themselves | 60 | 569 | 172 of 192 | 2 `40001` |
| Writes | 100 | 6,134 | 153 of 256 | |
| Writes, one coordinator on PostgreSQL | 100 | 5,084 | 146 of 256 | |
| Writes, with the database's faults | 50 | 3,918 | 139 of 256 | 2 `40001` |
| Writes, with late holders | 30 | 3,922 | 152 of 256 | 3 `58030` |
| Writes, racing for keys | 60 | 4,202 | 215 of 256 | 967 `23505`, 1 `40001` |
| Takeover, on SQLite | 80 | 1,198 | 224 of 256 | |
| Takeover, on PostgreSQL | 80 | 1,241 | 224 of 256 | |
| Takeover, only kills | 100 | 772 | 223 of 256 | |

The runs that write also read tables that they have dropped, and get `42P01`. Of the shell's 2,142 queries, 256 were
taken over and none failed. An hour earlier, on a build of `main` whose commit was not noted, seven scenarios were run
with seed 1. Writes broke `no_needless_failure` once, with the `58030` [listed below](#what-the-checker-has-found),
and reads, operators, surprises, hostile, keys and takeover held.

It was run once more on `e4512ed`, with seed 2, by that commit's author. Eleven runs held. **Writes with the database's faults
broke `no_needless_failure`** once in 6,428 statements, as the last row [below](#what-the-checker-has-found) tells. No row was wrong and no
write was lost. Three fixes to expressions and to reading dates came after that.

### Earlier runs

`scripts/python -m tests.checker.everything` was run once for each column, by someone who wrote none of the
engine. Each took 10 to 14 minutes on 32 busy cores. A cell has the run's statements, and in bold the check that
failed. **No row was wrong, doubled or missing, no confirmed write was lost, and no worker passed its budget.**

| Run | Faults | `b377806`, seed 1 | `b377806`, seed 25661 | `527571e`, seed 1 | `527571e`, seed 25661 |
|---|---|---|---|---|---|
| Reads | 300 | 2,021 | 2,004 **`whole_log`** | 2,038 | 2,010 |
| Operators | 120 | 671 | 625 **`no_needless_failure`** | 710 | 649 |
| Writes | 100 | 4,482 | 3,061 | 4,513 | 4,252 **`no_needless_failure`** |
| Writes, one coordinator on PostgreSQL | 100 | 3,283 | 3,009 | 3,383 | 3,252 **`no_needless_failure`** |
| Writes, with the database's faults | 50 | 3,016 | 3,886 | 3,015 | 3,727 |
| Writes, with late holders | 30 | 1,108 | 1,584 | 1,729 | 2,030 |
| Takeover, on SQLite | 80 | 771 | 678 | 814 | 902 |
| Takeover, on PostgreSQL | 80 | 728 | 598 | 857 **`unbroken_answers`**, **`one_true_history`** | 841 |
| Takeover, only kills | 100 | 380 | 373 | 396 | 405 |

The highest peaks were 164 of 192 MiB and 226 of 256. Of the shell's 5,166 queries, 853 were taken over. Three
failed with a `40001` that the judge allows, and two as told below. Other clients failed with their coordinator
or its database, as the docs allow. A seed fixes the faults but not their races, so a run that passes does not
show that a rare violation is gone.

On `9ea2617`, with seed 1, eight runs held, and plain writes broke `no_needless_failure`. One change to the engine
came after that, `bf795bf`. On it only the two long takeover runs were made, by its author, and both held.

## What the checker has found

| On | Found | Mended by |
|---|---|---|
| `27c3e2c` | A read failed with `XX001` for a table that was whole, under the database's faults. | `8fca584` |
| `27c3e2c` | A query failed with `55006`, sent just after its coordinator had got its database back. | `8950fea` |
| `aa0b408` | A needless `40001`, with one worker killed and the coordinator cut off. | `921fd4a` |
| `921fd4a` | The shell gave up after 88 s and 15 takeovers, for [a page that was lost twice](takeover.md#a-page-that-is-lost-twice). | `2100e6e`, `b0bf17c` |
| `19dda2a` | A write failed with `XX001` and not `40001`, after its coordinator had been cut off for 16 s. This was the only violation in nine runs with seed 1. | `b221e55` |
| `b377806` | A `rank()` that fits failed with `53200`, on workers of the smallest budget. Its sort was refused the memory to merge, also with the worker to itself. 243 tries on a healthy cluster did not show it again. | `1e3860d`, with no test of its own |
| `b377806` | A pivot was logged 0.3 ms after its query had failed at a shutdown. The recorder wrote a batch's pivots before its ends. | `4e6852d`, with no test of its own |
| `527571e` | Two queries of the shell were cancelled with `57014`. A coordinator adopted them after its SIGTERM, and then exited. | `7807fd6`, corrected by `bf795bf`, with no test of its own |
| `527571e` | Three reads failed with `XX001` for a table that was whole. Each knew only of copies that had just been destroyed, seemingly because it had not been told of a repair. | [All disks are asked first](needless-failures.md) |
| `9ea2617` | An `INSERT` with `random()` failed with `40001` when only one worker was killed, where it should take two. | [A write may start over, and only readers that have run count](needless-failures.md) |
| A build with the 10 s limit for unreachable files | A read failed with `58030`, 0.6 s after a cut of 10.3 s had healed. The file's other holder had been rolled back. | [One silent holder is waited for](needless-failures.md#58030-just-after-a-cut-had-healed) |
| `e4512ed` | An `INSERT` failed with `58030` after 25 s, in which its coordinator was twice cut off from the database and one worker was emptied. The file's other holder answered that it had no copy. | [p5](bugs/p5-write-given-up-with-a-lease.md) |

## The smallest workers

`scripts/python -m tests.promises --scenario S --seed N --seconds 90 --mib 192`, with the seeds that had shown p13 and c32. These are all the
runs that were made with the fixes of c31 to c36, by their author, on lightly optimised builds and a busy machine. Every promise held in each, so no
statement ended in 53200. A cell has the count of statements, and the highest peak of a worker in MiB.

| Scenario | Seed | With the first form of c36 | With c27's `approx_distinct` mended | With all of those fixes |
|---|---|---|---|---|
| `calm` | 170 | 1,489; 170 | 1,339; 162 | 1,421; 162 |
| `calm` | 5519 | 1,743; 166 | 1,346; 172 | 1,693; 171 |
| `storm` | 141 | 838; 170 | 985; 173 | 1,376; 173 |
| `workers` | 142 | 792; 170 | 1,033; 164 | 1,393; 174 |
| `mixed` | 143 | 691; 170 | 717; 167 | 777; 174 |
| `coordinators` | 144 |  | 437; 173 |  |

## Other long runs

| Command | Commit | Result |
|---|---|---|
| `scripts/python -m tests.fuzz --queries 100000 --seed 1000` | `3d9f9b9` | 99,995 equal DuckDB's answers, through 715,629 pivots. On the other five DuckDB contradicts itself, and replayed with its optimizer off it gives ours: 1148.40, 1309.12, 1586.48, 1610.31 and 2855.32. Odd rounds have had volatile queries since, so 1309.12 and 2855.32 are replayed with `--steady`. |
| `cargo run --release --example simulate 0 505000` | `e641b11` | 1,009,264 queries under 814,000 faults, and no broken promise. 154 ended in SQLSTATE 40001, having lost both copies of unrepeatable rows after streaming some. |
| `cargo run --release --example simulate 100000 260000` | `921fd4a` | 1,038,236 queries, half of them with coordinator faults too. No row was wrong, resent or missing. One seed [gave a task to a draining worker](recovery.md), which `0199d6c` mended. |
| `cargo run --release --example simulate 446831 1` | `b221e55` | **Rows were missing**, when a hot bucket of a join with a repeated key column was split. `6507e8e` mended it. The checker has no such join. |
| `cargo run --release --example simulate 1000000 260000` | `b377806` | 1,040,558 queries, and no seed failed. |
| `cargo run --release --example simulate 9000000 100000` | With r7 to r11 and a17 | No seed failed, in any of its five kinds. The first 60,000 ran before the judge knew the order of version 1. |
| `cargo run --release --example simulate 9124000 76000`, the same with `6000000 80000`, and seeds 7002941 and 7005321 | `04ec524` | No seed failed. |
| `cargo run --release --example simulate 9200000 36000` | With a19 and a22 | 9222905 ended in 40001, which is [r12](bugs/r12-a-restart-beside-one-fault.md). Before a22, 9200139 failed too. Both also fail on `04ec524`. |
| `cargo run --release --example simulate 9236000 46000` | With r12 too | No seed failed. |
| `cargo run --release --example simulate 10000000 200000`, the same with `6000000 80000`, and seeds 7002941 and 7005321 | With [the stricter judge](suspicions/recovery.md#the-simulators-judges-read-again) and a25 to a30 | 10014210 ended in 40001, which is [r13](bugs/r13-a-page-dropped-with-its-marks.md). No other seed failed. |
| `cargo run --release --example simulate 12000000 80000`, the same with `6000000 80000`, and seeds 7002941, 7005321 and 10014210 | With r13, a32 and a25's second fix too | No seed failed. Nor had 10,000 from 11000000, before that fix of a25. |
| `cargo run --release --example simulate 12080000 120000` | `fdbcb37` | No seed failed. With the row above that makes 200,000 new ones. |
| The same simulator on the planner and scheduler of `2a11e0a` | `2a11e0a` | Of 12,000 seeds with hazards and draws 381 failed: rows were missing, wrong or out of order, or one strike gave 40001. Of 40,000 plain ones from 6000000, 15 had a reorder with no row in the log. |
| `scripts/python -m tests.fuzz.windows --queries 200` | With o14 | None failed. On `2a11e0a`, with `bit_or` for `bit_xor`, 24 of 40 did: one had other rows, and 17 ended in 53200. |
| `scripts/python -m tests.fuzz.kills --runs 90` | With r7 to r11 | 84 were exact. Six were of a query about -0 that DuckDB gets wrong itself, and which is no longer drawn. On `2a11e0a`, one run of 50 ended in 40001. |
| The same with `--runs 15 --workers 64 --aggregates --defaults`, and `--victims` 1 and 32 | The same | All 30 were exact. Attempts were made again in 2 and in 9 of them. |
| `scripts/python -m tests.fuzz`, from seeds 50000 and 60000 | `b377806`, `527571e` | 71,000 and 21,000 queries before they were stopped, and none failed. |
| `scripts/python -m tests.fuzz.files --files 20000` | `4d93cac`, before its last rebase | 16,289 errors that named the file, 1,526 files with the same rows, and 2,185 with other rows where no checksum covered the damage. No node died. The client beside it ran 3,850 statements with no error and no wait over 0.12 s. Workers peaked at 217 of 256 MiB. |
| `scripts/python -m tests.fuzz.iceberg --histories 200 --seed 100` | The same | 7,191 answers equal `pyiceberg`'s. None differed, and none was refused. In one state `pyiceberg` could not read its own table. |
| `scripts/python -m tests.fuzz.iceberg --writer spark --histories 30`, from seeds 100 and 130 | The same | 2,142 answers equal Spark's, on tables of versions 1 to 3. None differed, and none was refused. In two states Spark could not read its own table. |
| `scripts/python -m tests.fuzz.calls --statements 100000 --clients 10` | `1c505f4` | [No finding](enforced-budget.md#measured). |
| The same with `--seed 11 --clients 6` | `ff0ec84` | No finding. The client beside it ran 11,782 statements with no error and no wait over 1.08 s. Workers peaked at 233 of 256 MiB. A few calls ended in an internal error. |
| `scripts/python -m tests.fuzz.files --files 20000 --seed 100000` | `ff0ec84` | No finding. The client beside it ran 1,772 statements with no error and no wait over 0.11 s. |
| `scripts/python -m tests.fuzz.exports` | With f37 and f38, before q31 | 1,224 exports, of which 424 were refused as documented. All 2,696 readings that their reader can hold were the same. The other 12 were instants in nanoseconds, which DuckDB cuts. |
| `scripts/python -m tests.fuzz.iceberg --histories 60 --seed 100` | The same, with a try at g22 | No failure. |
| `scripts/python -m tests.fuzz.files --files 3000` | The same | 180 files gave other rows where no checksum covered the damage. One finding: a damaged time was `22008`, not `XX001`. Bounds are now checked first. |
| The same | `04ec5247` | No finding, and the same 180. |
| `scripts/python -m tests.fuzz.files --files 5000 --seed 200000` | With g22 and g23 | 4,324 errors of the usual kinds, 397 files with the same rows, and 278 with other rows under no checksum. Seed 204867 made a time outside the day, which is `22008` [as documented](../docs/lake.md#damaged-and-old-files) and names the file. The fuzzer now expects that where no checksum covers the damage. |
| `scripts/python -m tests.fuzz.iceberg --histories 60 --seed 300` | The same | 2,160 answers equal `pyiceberg`'s, on 35 tables of version 1 and 25 of version 2. None differed, and none was refused. |
| `scripts/python -m tests.fuzz.bounds --tables 500` | `04ec5247` | Stopped in its 398th table. None of 39,753 filters gave other rows: 19,906 on a disk, 9,872 in a bucket and 9,975 on Iceberg. |
| `scripts/python -m tests.checker.writes.remote --seconds 150` | `eee2f96` | A coordinator and three workers on four virtual machines, which lost power 13 times: 8 times one, and 5 times all. 1,334 writes and 916 reads, and every promise held. |
| `scripts/python -m tests.fuzz.borrowed --cases 100000`, seeds 8301 and 8302 | Before and with sql54 | The first found [sql54](bugs/sql54-hours-in-a-zone-that-shifts-by-half.md) six times, and the second nothing. |
| `scripts/python -m tests.fuzz.loading`, 1,200 rounds from seed 830000 and 700 from 840000 | Before and with cli50 | The first found [cli50](bugs/cli50-parameters-and-ingestion-disagreed.md), and the second nothing in 112,000 rows. |

## Transactions and parameters

These were run by the author of the fixes from k43 on, on builds of those from before their last rebase.

| Command | Result |
|---|---|
| `tests.checker.writes.transactions --faults 84 --catalog postgres`, with all 21 `--kinds` | Every promise held, over 3,169 writes and 1,214 reads. Each kind struck at least twice. |
| The same on SQLite, with the 18 kinds that need no database | Every promise held, over 3,445 writes and 1,332 reads. |
| `tests.fuzz.sessions --conversations 1000` | 999 were PostgreSQL's, message by message. The other found the last part of [k52](bugs/k52-portals-and-savepoints.md), which is mended. |
| `tests.fuzz.parameters --rounds 4` | 31,434 cases. All 18,892 with a stated type agreed. The others had 43 findings: [k56](bugs/k56-parameters-in-the-rarest-places.md), floats that no `numeric` held, two more parameters described as text, and an interval read as the name of a zone. |
| `tests.fuzz.parameters --rounds 2`, with k56 to k60 | 15,768 cases. All 9,502 with a stated type agreed. The others had 7 findings, where `04ec5247` has 55: `jsonb \|\| $1` is refused, a NaN is no `numeric`, `json_typeof` is described with a text, and `24 hours` is no zone. |

`test_transactions.py` interleaves transactions of three connections at two coordinators, beside PostgreSQL. Thirty more
seeds on each catalog agreed too.
`bugs/test_parameters.py` binds the edge values of each type as text and in binary, with and without a stated type.
`clients/Edges.java` stores and finds such values through JDBC, and must print what it prints with PostgreSQL.
`bugs/test_infinity.py` has infinite dates and NaN. A `numeric(p, s)` that is NaN, and the last years of PostgreSQL's timestamps, are refused.

## The fuzzer of statements

`scripts/python -m tests.fuzz.statements` compares rows, and the names and types of columns.

| Statements | `2a11e0a`, 5,000 from seed 1001 | `386fe7c9`, 12,500 each from seeds 10000, 25000, 40000 and 55000 | `34a479ae` with the fixes up to q111, 50,001 from seed 400000 |
|---|---|---|---|
| The same | 1,506 | 41,440 | 41,440 |
| An error in both, or only PostgreSQL refuses | 854 | 8,380 | 8,405 |
| Refused | 200 | 145 | 156 |
| Another error | 2,079 | 31 | 0 |
| **Other rows** | **288** | **2** | **0** |
| **Other columns** | **65** | **2** | **0** |
| **Answered, where PostgreSQL finds an error** | **8** | **0** | **0** |

The shortest findings on `2a11e0a` were q2, q4, q6, q7, q10 to q14, q18, q19, q21, q26, q36 and o3. Those on `386fe7c9` were q84, q85 and q89,
and its errors were q90, q84 and q105. The last run took 12 minutes in three processes, and draws equal grouping keys and recursion
inside a value again. Before it, 40,000 other statements had three differences in which PostgreSQL 15 is the one at fault: it sorts by only one
of two equal grouping keys, and draws once for a column that is a constant. The fuzzer now spells those statements so that it does not.

## No more is refused than by `2a11e0a`

With `--earlier PROGRAM`, the fuzzers of statements and of expressions ask that program wherever we have an error and PostgreSQL has none.
A case has *regressed* if that program is right. These runs were of the program in the last column above, against `2a11e0a`.

| Run | Result |
|---|---|
| The 50,001 statements | None regressed. All 156 that are refused are 54001. |
| `tests.fuzz.expressions --expressions 30000 --seed 6000` | Of 85,103 cases **4 regressed**, all [q113](bugs/q113-numeric-exp-as-an-argument.md), since fixed. None had another value or type. |
| `tests.sqllogictest`, `select1` to `select4` | 9,254 pass, and only the 16 `CREATE INDEX` are refused. The other files were not run to their end. |
| `tests.fuzz --queries 500 --seed 71000`, in which any error is a failure | None failed. |

The runs below are later, and also against `2a11e0a`. They were made by the author of the fixes from q112 to q128, on a busy machine.
`df2411ff` has q112 to q123. `db2ad4df` also has q124 and q127, which change how an order is kept. Neither has q128 or what followed it.

| Run | Program | Result |
|---|---|---|
| `tests.fuzz.statements`, 50,001 from seed 800000 | `df2411ff` | **No silent difference and no other error.** 41,538 were the same, and 8,336 an error in both or only in PostgreSQL. 127 were refused, all with 54001, and none regressed. |
| The same, 6,000 each from seeds 1000000 and 1010000 | `db2ad4df` | The same holds: 9,929, 2,043 and 28. |
| The same, 8,000 from seed 900000 | A lightly optimised build with q127 | The same holds: 6,680, 1,299 and 21. |
| `tests.fuzz.expressions --expressions 20000 --seed 7000` | That build | Of 56,158 cases none had another value, type or SQLSTATE, and none regressed. |
| `tests.sqllogictest`, all seven files | `df2411ff` | 10,871 of 10,891 pass and none is wrong. The 20 that are refused are refused by `2a11e0a` too, which has the same counts in each file. |
| The same | Since `CREATE INDEX` is accepted | 10,887 pass and none is wrong. The other 4 compare text or bytes with integers, which only SQLite allows. Another 85 are marked as only for other engines. |

## The expression fuzzer's last run

`scripts/python -m tests.fuzz.expressions --expressions 80000 --processes 2` was run twelve times for each column, from
seeds 1,000 apart. Of 4,066 forms we accept 2,443. The second column's program was built before `0ba86e3` was rebased.

| Cases | `c66d8f1` with the change of `9c4e5a3`, seeds 101000 to 112000 | `9c4e5a3` with that of `0ba86e3`, seeds 201000 to 212000 |
|---|---|---|
| Expressions of constants | 1,022,885 | 1,034,149 |
| On rows of columns | 1,324,827 | 1,336,741 |
| The same value and type, or the same SQLSTATE | 2,264,055 | 2,285,337 |
| [Listed differences](../docs/dialect.md#where-it-differs-from-postgresql) | 70,361 | 71,493 |
| Refused, or an error where PostgreSQL has a value | 13,195 | 13,989 |
| **Another value** | **13** | **0** |
| **Another type** | **27** | **0** |
| A value, where PostgreSQL finds an error in the data | 12 | 18 |
| A value, where PostgreSQL has no such expression | 12 | 27 |
| Another SQLSTATE | 37 | 24 |
| An internal error | 0 | 2 |

The 27 of another type were `unnest` of an `ARRAY` of arrays, which `0ba86e3` refuses. The 13 other values were `IN` with a list
of `real`s, which `6ea4790` mends. The second run came before that and did not meet the case, so its zeros do not prove
that nothing is left. These differences remain, and [none changes a value](suspicions/sql.md):

- An `avg` of intervals is answered where PostgreSQL's sum overflows.
- Some calls work that PostgreSQL lacks, such as with a `bigint` for an `integer`, `trunc` of a float to a scale, or `jsonb` compared with `json`.
- `array_agg` takes arrays that are NULL or differ in length.
- `make_timestamptz` with both a wrong date and a wrong zone complains of the zone. A date read as an interval is 22007 for 22015.

## An independent review at `13a5c5e8`

It found one wrong answer, and stopped there. Since `73aa1846`, a user's `TRY_CAST` that is alone in the select list of an unaliased series of
`bigint`s is taken for the series' own narrowing cast, so `array_agg` and `row_number` follow its values and not the series.
`test_a_try_cast_of_a_series_keeps_the_order_of_the_series` has three cases, which pass on `03c774c5`. The cast must now be one of the
bare column to `integer`, of a series whose bounds fit.

| Try | Result |
|---|---|
| 264 queries against PostgreSQL: limits beside subqueries, lists and windows over 11 sources | 262 the same. Two differ in the order inside `array_agg` under `GROUP BY`. We kept the series' order in the one that was looked at, as `40717ff6` does. |
| Giant groups on 192 MiB workers: 3 million rows with NaN, -0, NULL and 60 kB texts | Two queries of `count(DISTINCT)` and a median equal PostgreSQL's, and `approx_distinct` beside them equals itself alone. Two more, of `percentile_disc` and `mode`, were not awaited. |
| 839 reads and writes with `random()` or `LIMIT`, through 41 kills and pauses of one or two of five workers | All counts right, no error, no broken invariant of the ledger. Queries started over. No disk was lost. |
| Flight SQL: six scripts of transactions, cut after each step and each two in a row, by `pyarrow.flight` and ADBC | In over 120 cases the table had just what was confirmed. The run was ended early. No pass was shared. |
| The profile's tables, read at two coordinators: nested views, cursors, failed, running and cancelled queries, a restart, a user made again | Nothing of another user or of a hiding view. |

Changes to tests since `40717ff6`, judged by reading:

| Change | Verdict |
|---|---|
| p30's reader, `test_lost_journal.py` | Rightly replaced: the faults and the assertion are the same. A count alone is now refused after a failover, and that is tested. |
| The promise check's excuses and `rights` | Stricter for the old errors. The two new excuses need their cause at every 0.1 s of the wait, though they take the replica set from the program's own log. |
| `_wide_dimension` | Right: the fuzzer writes arrays as one literal, so only the dimension can match. |
| `conditions_that_narrow_the_scan_lose_no_row` | As strict: the same rows, by their real ids. |
| The simulator in `e6b4ceac` and `571c9e1b` | Stricter: invariants after each step, and new tests. The timed model has other costs, so its figures do not compare with earlier ones. |
| The simulator in `f33612d4` | A failed replay used to fail the seed, and now ends the query. The old kinds still reject that, except a 40001 for an unrepeatable query after two faults. |
| `known_issue` with `fails_with`; the other Rust tests; `harness/` | Stricter; renamed or added to; no check removed. |
