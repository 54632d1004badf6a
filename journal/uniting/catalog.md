# Uniting the two lines: the catalog

The released line (`18898b89`) had the rules. The other (`b99ac9aa`) had grouped commits, the directory, and replicas in frames.
Tests are in `crates/catalog/src`, unless they name a Python file.

## Commits

| Rule | What was decided | Test |
|---|---|---|
| Rights are a premise | Each edit follows its actor, whose rights are checked as it is applied. `Author` keeps the checks of a lock-out and of one's own password. An edit without an actor has the cluster's rights, so its author must be an administrator. Each gathered insert names its author. | `manifests/tests/commit_rules.rs` |
| One refusal fails one commit | The author and the list of files are checked before the database is asked anything. If saving a group fails all the same, each member is tried alone. | `a_granted_write_commits_and_…`, `a_member_that_fails_…` |
| Every step, for each member | Settling the history, the reads of queries, and turns. A group reads each table's turn once. | `each_member_of_a_group_…`, `no_member_of_a_group_…` |
| Only writes whose files commit are released | As before. | `a_write_whose_files_do_not_commit_…` |
| A lock-out ends sessions | `NOLOGIN` counts as one. | `nologin_ends_…` |
| No unseen row is dropped | Reads are kept by the table's id, and also by the name that others knew it by, since either can change hands. | `manifests/tests/premises.rs` |
| Names are bounded | 1,024 bytes for an administrator's relation. A schema's stays at 255: with every quote doubled, the full name then has 2,563 bytes, and PostgreSQL indexes 2,704. | `each_kind_of_name_…` |
| Views close no circle | The directory checks it by ids, at the commit too. So the check by names, `leads_to`, was not kept. | `views_close_no_circle_…` |

A right that was lost before `COMMIT` gave 42501 in the released line, and 40001 in the other. It is 42501, since trying again cannot help.

Found on the way, by reading:

- A rename could close a circle: a view that had lost its table was bound to itself, once it had that table's name.
- A transaction that read a table in a write, renamed it, dropped it and used its old name again would fail with 40001 at every try.
- An `UPDATE` that sets no key needed no check of keys, and so did not wait for another's turn. Its files could make that other fail at every try.
- Giving up commits can raise the revision by a leap, which the cache of disks did not notice.

## Stored formats

| What | How it is read | Test |
|---|---|---|
| Migrations | The released 28 keep their places, since a replica names its layout by that number. | `released_layouts_keep_their_numbers` |
| Released replicas | `last_forced` in a record means layout 28. `former_workers` would not do: most records lack it. | `tests/upgrades/test_versions.py` |
| Keys | `Keys` reads the wrapped keys at a snapshot's start, and then frames or whole records. A bit of the length tells those apart. | `frames_follow_the_wrapped_key_…` |
| A replica's history | From the scratch database, but only from tables that the replica's own layout had. A migration's guess at `last_forced` is 0, which would let a parted history be given up without an administrator. | `a_replica_from_before_forced_…` |
| Names of keys | Read from the tail of the old layout. The two unreleased forms of a layout became one. | `q141_…`, `test_names_of_keys_…` |
| Damaged rows | Each conversion passes over them, and they stay unreadable. A damaged sample is dropped. | `damaged_rows_bar_no_upgrade_…` |
| Lock-outs | Still after the 32 bytes of `token_key`. | `test_names_of_keys_and_counts_of_lock_outs_…` |

A damaged record of a file still fails the upgrade, as it failed every query of a stored table before. So does a damaged row of `directory` at a start.

## Wrong guesses

The backup of `2a11e0a` lacked the files of two tables after the upgrade, which looked like a purge by the new code. That version had deleted them itself: its archive has no copy.

The test of settling failed at first for every member. The tests' epoch was `u64::MAX`, which is stored as -1, the mark of a settled write. The code was right.
