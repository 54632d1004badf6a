# A true quorum for the catalog's replicas

## The problem

Six open bugs had three roots. All six were reproduced at `40717ff6` before any change.

| Root | Bugs | How it showed |
|---|---|---|
| A quorum was of the disks that happened to serve, down to none | s44, p26, p54 | With all workers killed, a `REVOKE` was confirmed. After a restore and a successful `RECOVER` the right was back. |
| Caches were checked by counters, which can come round again | s46, p53 | After a restore in place, a paused coordinator's `INSERT INTO lost` succeeded, though `lost` was gone and another table had its id. |
| PostgreSQL was asked whether it might have lost commits | s45 | A server that hides its timeline, or has a synchronous standby other than the promoted one, gave an old answer. |

Each earlier fix had added a case: three kinds of quorum by the state of the coordinator's folder, a list of counters that must rise, a table of
the server's runs.

## Options

| Option | For | Against |
|---|---|---|
| Patch each bug | Small | The fourth round of such patches. Nothing says that it is the last. |
| Raft, with openraft | A known protocol | One voter cannot notice its own rollback, a lost log is undefined behaviour, and PostgreSQL must stay as a backend. Judged from its documents, not built. |
| **One database orders commits, and the replicas are a true quorum** | Stored data and commands stay. Lookups gain no round trip. | The protocol is ours, so it needs a simulation. |

## The rules

They are pure functions in `crates/replication`, which the coordinator and the simulation both call.

1. **A quorum of a recorded set** (`replica_set.rs`). Most of up to five workers, in two zones if there are two. The set changes in two commits, as
   Raft's joint consensus does, and a newcomer is filled first. Otherwise a restart in mid-change would find a quorum of empty disks.
2. **A random id for each commit** (`seen_commits.rs`). Each transaction checks that the last id which its process had seen before it began is still there.
3. **A proof after every start, new run of the server or lapse of 4 s** (`proof.rs`). A statement's own read may be the first to reach the new
   run, so the check comes after its read, and for a commit inside its transaction.

Smaller choices:

- **Members are names, not disks.** An emptied disk is then refilled without a commit, so a lagging standby that missed only that is not stale. [They are disks now](identity.md).
- **Most of four is three.** Two of four would keep changes going through two failures, but two coordinators on two halves of a split database could then both confirm.
- **Two workers need both.** With one of two, a single lost disk and the database would take a confirmed change.
- **The id on the disks is still a revision and a random epoch.** A row for each commit would have to be pruned, and a backup of any age could then not be
  shown to be an ancestor. The gap was that a lost commit and its retry could share an id. Now a coordinator that does not find its last try draws a new epoch.
- **A lock-out does not wait for a quorum.** It commits at once and answers `08007`. The alternative was `ACCEPT CATALOG` first, which weakens the set for an unrelated reason.

## What was meant to go, and stayed

- **`home.rs`**, which tells a copied or failed-over database from the original. The plan was to delete it. But a cluster without stored tables must start on
  emptied disks, and then it is the only evidence left. Without it two passing tests would give an old answer: a copied file and a standby that lagged, each with all
  nodes emptied. It is now one input of `judge`, used only where the replicas prove nothing.
- **`timeline()` and `may_lose_commits()`** no longer decide anything about the catalog, but for `home.rs`. The journals of running queries still use them.

`RISING`, `server_runs`, the three quorums of `witnesses.rs` and the call to every disk at each commit are gone.

## The simulation

`PIVOTWELL_SEEDS=100000 cargo test -p pivotwell-replication --test catalog_simulation -- --nocapture`

Each seed has 1 to 9 workers in up to 3 zones, 1 to 3 coordinators and 600 steps. Records arrive late, out of order or unanswered. It models the coordinator's
steps, and does not run its Tokio code or the records' encoding.

All 100,000 seeds passed, as it was then. They are model runs, with these events:

| Event | Count | Event | Count |
|---|---|---|---|
| Changes confirmed | 643,369 | Failovers | 337,375 |
| Answers checked | 1,487,813 | Restores in place | 198,636 |
| Commits that change the set | 313,680 | Backups restored | 232,771 |
| Disks emptied, and swapped | 233,044 and 25,194 | Recoveries | 141,404 |
| Zones lost | 41,090 | Acceptances | 68,769 |
| Disks put back, and rolled back unseen | 106,807 and 42,106 | Retirements of an absent replica | 1,364 |

Each seed ends with a random backup and a recovery. That gave a proof in 85,803. It was refused in 13,341 in which too many disks had been destroyed, and in 856
in which an unconfirmed commit had left two histories. In those 856 a replica still had every confirmed change.

With one rule taken out, so many of the first 3,000 seeds fail. Each is kept as a test.

| Taken out | Is | Seeds |
|---|---|---|
| The quorum: a commit waits for the replicas that serve | s44 | 355 |
| The proof after a new run or a lapse | s45 | 3 |
| The random ids: only numbers are compared | s46 | 52 |
| The last look at the database | | 65 |
| The second step of a change of the set | | 2 |

Its assumptions are the limits in `docs/catalog.md`. The damaged disks are never a quorum by themselves, except in the reckless fifth of the seeds, where any number is
emptied and only the answers are judged. A rollback that leaves no trace strikes only while the other disks that know the last commit are a quorum.

## What was found on the way

- **A confirmation needs a last look at the database.** Records can be on their way while the database fails over and another coordinator has it proven. So the
  coordinator reads the counters once after the quorum has answered. This was found by reasoning, and the simulation fails without it.
- **A replica took a record of another history**, since it compared only revisions. A record now lists the commits that its catalog has. Found by reading.
- **A commit that an acceptance gave up could be confirmed**, by a coordinator that slept through the acceptance, a failover and a recovery. The replicas had a
  higher revision, which seemed to imply it. Found by seed 3404.
- **An acceptance of a backup from before the first worker left the set empty.** Found by seed 1666.
- **Two acceptances, each with the other's workers away, make two histories that can each be proven** (seed 23574). No rule can mend that: the statement asserts
  that the absent are gone. The docs say so, and the simulation now destroys those disks.
- **An acceptance must reach every disk that is there, not only a quorum** (seed 40307). A disk outside the set kept an earlier accepted history, and later vouched for it. The
  first guess was that the simulation allowed too much damage. Narrowing that changed nothing, and was taken back.
- **Workers that drain must hand over.** An existing test drains three of four, and its next change was refused. A replica that drains is now kept until it has left the set.
- **Default names change with a container's host name.** A disk that comes back under another name now stands for its former one until the set has followed.
  The simulation does not model that.
- **A stranger's disk could vouch under a member's name**, and a recovery then lost a confirmed change. A tester found it. A disk now remembers under which name it was told.
- **`pivotwell cluster` with fewer workers than before could change nothing**, as the same tester found. Its count of workers is now the administrator's word.
- **A wrong guess:** p54 was put down to a recovery that did not wait for workers. A test of that passed on the old program. The real cause was s44's: the change had been
  confirmed while the first workers were still joining, so it was on no disk, and the refusal was right.
- **A folder that is copied back can be noticed**, by its commit id's time of change. Such a disk no longer vouches while a replica is silent.

## What it costs

- Changes stop while most of the set is away, or one of two zones, or one of two workers. Before, they went on, and could be lost.
- By reading the code, not by measuring: a commit no longer calls and syncs every disk. It gains one read of the database after the quorum. Each transaction that advances a
  counter gains three statements, and each snapshot read one. A statement's `refresh` is still one query.
- The table `commits` keeps 65,536 rows. A coordinator that sleeps through more starts again.
- Each replica reserves 4 MiB. A record over 1 MiB is staged outside that reserve, so a disk that is quite full cannot take a snapshot.
- A worker that comes or goes may cause two commits, so an older backup needs `RECOVER` more often.

## Histories, and proofs that hold

This section is later than those above, and replaces what they say of `home.rs` and of the simulation's assumptions.

Independent tests of `3936fd77` found a dozen more ways for the catalog to go back. Each was reproduced on that program first. They had three roots.

| Root | Bugs | The rule now | Its one place |
|---|---|---|---|
| An acceptance covered every commit of a lower revision, also later ones | ops1, led14, led13, ops3, L28 | A commit is given up only by its id. Histories that have parted are both kept. | `history.rs`, `Epochs::account_for` |
| A quorum could be one disk | ops4, n5 | One worker to a name, and no set below two without an administrator. | `Claims`, `ReplicaSet::wanted` |
| A proof had shortcuts, and lasted for ever | gap3, n1 to n4, p26 | Only replicas prove a catalog. Where another may have gone on, each statement asks them. | `judge`, `renews` |

### Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does an acceptance give up? | The commits of the disks that it sees, with all their ancestors, which it reads from their replicas. | Only the last commits: a worker that was away returns with an earlier one, and stops the cluster. Times: no answer may rest on clocks. |
| May a recovery take a commit out? | Only from a copy, and only if a quorum of that copy's own set has seen it given up. | Never: then Tuesday's backup is useless once Monday's was accepted. Whenever it was given up: a trial on a copied folder then rolls the cluster back. |
| How is a proof renewed? | By a question after the statement has begun, as in Raft's read index. | A lease: it leaves old answers for its length, and does nothing for a restore in place. |
| Who renews? | A coordinator that has seen another, or a standby. | Every one on PostgreSQL: a lone server's queries would stop without a quorum, for no gain. |
| Who may vouch while a replica is absent? | Nobody beside a copy. Otherwise workers that were never away, and others only beside an intact record. | Those workers beside a copy too, as at first: [ops26](bugs/ops26-refused-workers-vouch-for-a-backup.md). |

### The simulation

It now has files and their deletion, an old primary beside the new one, cuts, trials of backups, machines that are rolled back whole, and given-up workers that
return beside a backup. Half of the seeds have neither two primaries nor renewals, so the first three rules are still checked alone. Each seed has 700 steps.
It does not model `set-aside/`. It still assumes the limits in `docs/catalog.md`.

All 100,000 seeds pass, with 543,216 confirmed changes, 1,266,500 answers, 40,222 second primaries, 8,516 trials and 12,136 such returns. The last recovery
gave a proof in 76,174. It was refused in 17,707 with too many damaged disks, and in 6,119 in which a replica was gone for good or two histories were left.

| Taken out | Of 10,000 seeds fail |
|---|---|
| A new commit before a closed epoch's files are deleted | 10 |
| Giving up by id | 52 |
| Two replicas through drains | 48 |
| The renewal | 22 |
| Doubt of workers that were away | 222 |

It found two things that reading had not:

- **A recovery reopened an epoch whose files had been deleted** (seed 6218). A record does not say which epochs are closed, so a recovery now closes all.
- **A trial's worker alone could prove a restored backup** beside a few of the cluster's that had no news (seed 22799). If only strangers have an accepted history,
  the backup's own set must now be heard in full.

Three of its failures were the judge's. One was the second of two acceptances that each had the other's workers away. One was a commit that was on a quorum before an acceptance
gave it up, and whose client heard late. One was a refusal after the set had shrunk to disks that were damaged already.

### What it costs

- More cases need `ACCEPT CATALOG`: all nodes on scratch disks, a start with most replicas gone, and a restore or a reboot of all machines with one replica gone.
- With several coordinators each statement makes one more call, and on PostgreSQL queries stop without the replicas.
- Two workers make no change while one restarts.

## The checks of these rules

An independent test of the fixes above found ops24 to ops37. The runs below were made while those were mended, on a busy machine of 32 cores.

| Check | Run it with | Outcome |
|---|---|---|
| The simulation, on new seeds | `PIVOTWELL_FIRST_SEED=1000000 PIVOTWELL_SEEDS=100000`, as above | It found a case of [ops36](bugs/ops36-a-recovery-takes-a-trials-history.md). Since then all pass, with 544,675 confirmed changes, 1,257,120 answers and 87,972 namesakes. 76,091 end with a proof. |
| Real processes under load: a standby that lags, a second primary, or a SQLite file that goes back | `pytest tests/test_catalog_losses.py -m ''` | 100 of 100 tries at `3c86ffc3`, with 2,248 confirmed transactions. Each recovery succeeded at once. |
| Each call to the database fails in turn: 16 kinds of statement through 7 ways to commit, each pair with one of 5 faults | `pytest tests/test_failing_calls.py -m ''` | 112 of 112 at `3c86ffc3`, in 9,401 statements: 7,450 successes, 1,835 plain errors and 116 in doubt. It needs a network to the database, so it does not cover SQLite. |
| Random transactions on shared clients and passes, beside cuts, restarts and failovers | `pytest tests/test_random_transactions.py -m ''` | 20 of 20 seeds at `3c86ffc3`. Of 13,937 transactions, 1,143 were confirmed. Most others were refused at once, as on a connection that had one open. |
| pgx 5.5.5 after a refused `CopyFrom` of 2 and of 200,000 rows, in its five modes | A program that is not kept | Each later statement got its own answer. |

With a rule taken out, so many of 10,000 seeds fail: 11 without the commit before a deletion, 51 without giving up by id, 50 without two
replicas through drains, and 27 without the renewal.

The simulation takes it as given that one worker has a name at a time. It lets a namesake take the name over, with an empty disk or with the one that it had before.
It now excuses a last refusal for an absent replica, and not for any absent worker, and at least 70% of the seeds must end with a proof.

Three failures were the checks' own. The proxy leaked connections. ADBC's `executescript` commits what came before it. And an export that had been
confirmed was held against the `commit()` that failed after it.

### After ops39 to ops52

These ran on the quick build, on a busy machine. The runs of real processes had every fix of these but ops52's.

| Check | Outcome |
|---|---|
| The simulation, from seed 3,000,000 | All 100,000 pass, with 547,349 confirmed changes and 1,259,233 answers. 75,715 end with a proof, and 3,703 more with every change and no proof. Each rule that is taken out fails from 8 to 1,389 of 10,000 seeds. Its trials have no replica's name and are never rehearsals, so it does not cover ops40 and ops41. |
| Real processes under load | 100 of 100 tries, with 1,613 confirmed transactions. Each recovery succeeded at once. |
| The finders' own reproductions of the 24 bugs of lost data, with their controls, each on the catalog that it was written for | 47 of 48 pass, and so does every reproduction. |
| What `3936fd77` stored and backed up | `tests/upgrades` passes. |

The one that fails is ops4's control, which also does at `366277be`. It loses the catalog and one of three workers, and expects `RECOVER` to succeed. Since
[ops26](bugs/ops26-refused-workers-vouch-for-a-backup.md) that fails with 55000 until `ACCEPT`, since the two that are left cannot know that they were not given up.

### After ops53 to ops58

These ran on the quick build, on a busy machine. The 100 tries of real processes under load were not run again.

| Check | Outcome |
|---|---|
| The simulation, with the narrower `may_be_a_trial`, from seed 5,000,000 | It stopped at seed 5,003,060 with an old answer, which is [ops61](bugs/ops61-a-given-up-worker-beside-emptied-ones.md). |
| 40 random histories of renamings, copies, emptied disks and recoveries, before the last change for ops54 | None loses a row, where 9 did. In 6, `RECOVER` and the first `ACCEPT` refuse. |
| Ten runs of the new tests | Two tests were not steady. In 2 runs, the `RECOVER` of `test_ops54_a_disk_speaks_…` waited for a former name. In 3, the scene of `test_ops57_…` waited in vain for the set to follow workers that were renamed at once. |

### After ops59 to ops68

These ran on the quick build, on a busy machine. The 100 tries of real processes under load were not run again.

| Check | Outcome |
|---|---|
| The simulation, 400,000 seeds from 5,000,000 | 399,999 pass, and in one of them changes are written off, as ops61 says. **Seed 5,202,448 ends `Stuck`**: `RECOVER` refuses, and loses nothing, which is the open part of [ops62](bugs/ops62-a-copied-survivor-is-refused.md). An earlier run of the first 210,000 had found [ops68](bugs/ops68-a-copied-disk-and-an-earlier-step.md). |
| The two unsteady tests | One was [the test's own wait](bugs/ops54-a-recovery-refuses-renamed-workers.md), and the other [ops60](bugs/ops60-workers-renamed-right-after-a-recovery.md). With the other tests of those fixes, they now pass ten runs of ten. |
