# Uniting the two lines: stored files

The released line looked at every file in every round. The unreleased one looks only at an agenda: the
files on which a disk and the catalog disagree, and a sample of each placement that needs work. The
agenda stays. Each rule that had relied on seeing everything had to be said again.

| Rule | How it holds now | Tests |
|---|---|---|
| Set-aside files return | The first inventory of a round names them, and the index says which are wanted. A file that is taken back enters the disk's digest at once, since a large folder is seldom listed. | `a_file_that_is_taken_back_…` in the file store; `test_led15_…` |
| Delete only after a commit and a proof | `fence_writers` and `rules_out_a_second_primary` stand in the new round. Every stray is a discrepancy, so the fence sees them all. | `test_sto2_…`, `test_gap2_…` |
| No last copy retires | A file that the round has not looked at counts as a last copy on each disk that lists it, or on each absent disk if none does. | `ops17_…` in `replication/src/tests/by_changes.rs`; `tests/bugs/test_retirement.py` |
| Replicas get every change of a disk | Each writer of `disks` calls `note_disks_changed`. | `every_change_of_a_disk_…` in the catalog |
| A takeover keeps only its files | The keeper reads each table's revision from the journal. | `test_led11_…`, `test_table_versions.py` |
| A kept file does with the workers that stay | `copies_when_kept`, in the round and in the count of short files. | `test_ops6_…` |
| Files of a transaction stay for its held cursor | The index finds a write's files by their ids. | `test_rec16_…` |
| A file with a spare copy may move again | Both paths go through `rebalance`. | `sto11_…`, `sto12_…` |

**Considered for the last copy:** to put all files of a retiring disk on the agenda. A round moves a few
files, so a retirement would have cost the square of the disk's files. The cost of the chosen rule is that a
worker which has come back without its disk stays `retiring` until that disk's files are copied again.

**Built twice.** For p52 the released fix stays: with no worker, no file is taken for lost. One snapshot
shortens all long replicas, and is shared with empty ones. Lost workers are both rows of `system.workers`
and a gauge. The rows were dropped only at the coordinator that ran `RETIRE`, and now go by the catalog.

## led11 still failed at times

A table of 14 MB that is replaced once a second filled disks of 128 MiB at the eighth try, 3 times of 3 with
`18898b89`. The cause was not the takeover. A killed coordinator's last report holds back every replaced
file until its epoch is closed, which took 10 s. One that has a successor of its name is now given up after its
lease of 4 s. Closing an epoch is safe at any time, and a living namesake renews its lease. A coordinator
that stays down still holds files for 10 s.

## Faults for the new writes

`test_catalog_losses.py` has `UPDATE`, `MERGE`, gathered inserts and `COPY FROM STDIN`. Seeds 0 to 32 pass.
The write checker had the first two, as `changes`, which its full run left out. `loads` is new, for the others.

| Scenario | Seeds that held | Faults in each |
|---|---|---|
| `loads` | 8101, and 8201 on PostgreSQL | 60 |
| `changes` | 8103, and 8203 on PostgreSQL | 60 |
| `keys`, `transactions` | 8202, 8204 | 60 |
| `upkeep` | 8104 on PostgreSQL | 60 |
| `writes` | 8102, after the change below | 50 |

The checker itself failed once, at seed 8102. It destroyed a file that a write had left over when it sorted its
out-of-order rows, and expected an error. It now takes the largest new file.

## The catalog's simulation

Its rules and its code are those of `18898b89`. Of 1,050,000 new seeds (350,000 each from 81,000,000,
82,000,000 and 83,000,000), none loses a change or a file, or gives an old answer. **Seven end `Stuck`**, with a refusal.
The judge was left as it is.

- In 82185951, 82293608, 83012007, 83051684, 83071697 and 83295643, an acceptance went on without the backup's
  surviving replicas, which hold only commits that it gave up. A backup's trial leaves the same bytes, so this is the open part
  of [ops62](../bugs/ops62-a-copied-survivor-is-refused.md). With those workers emptied, as the hint says, a second `RECOVER`
  brought back every confirmed change in all six. Four then still lacked a proof.
- In 83293332 the catalog has every confirmed change, but from a tentative recovery, and the only replica of one zone took no part
  in that history. It needs `ACCEPT`.
