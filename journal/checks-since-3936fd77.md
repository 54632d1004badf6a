# What did the checks of the fixes since `3936fd77` find?

## Failed runs of the suite

Both were on a machine with a load of three times its cores, or more.

| Commit | Failed | Cause |
|---|---|---|
| `81e85038` | `all_row_groups_of_a_slice_…`, and p55 in `test_lost_journal.py` | Their scenes depended on their pace. |
| | The statements' fuzzer | Its `TRUNCATE`. |
| `3c86ffc3` | The checker's scenario `keys` | A bug of [sto5's fix](bugs/sto5-a-keyed-write-that-never-commits.md). |
| | `test_a_shuffle_counts_its_rows_bytes_and_peers` | [run10](bugs/run10-a-shuffles-time-is-undercounted.md), which is open. It was also the only failure of a quiet run on `4d93c5f0`. |
| | An expected failure of p41 passed | Not proved. Bounds could skip the lost file, or a copy could reach the disk that was emptied first. The scene now rules out both. |

Nobody else has checked the change for run10. That of p41 is [reviewed below](#a-second-reading-of-the-changed-tests).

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

The reports of ops18, rec14, rec15 and rec18 to rec21 were lost with a machine before anybody had worked on them. They must be found again.
No fix after `3c86ffc3` has had an independent test, and no fix has been timed.

Readers of the changed tests found these weaker than before: `test_streaming.py` raises `max_spool` to 8 GiB, `test_lost_journal.py` no longer cuts in the middle of a journal,
s50's warning is untested, and one assertion of p26 cannot fail.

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

If there is one history and the last recovery gives no proof, the simulation now demands that the catalog has every confirmed change. It excuses the missing proof only if a replica of the final set is away,
or if the rest of the history was forced and may be a trial's. That excuse is wider than before in one case, which is [ops41](bugs/ops41-a-rehearsed-recovery-replaces-the-catalog.md)'s cost:
an unconfirmed first commit after a doubtful proof. Nobody else has checked that change.

Of two bugs of the [unreleased work](unreleased-work.md), one showed here and is [sto11](bugs/sto11-small-files-move-back-and-forth.md). The drain that races its reader had been fixed with
[run1](bugs/run1-a-reader-is-not-woken.md). Its new test in `test_takeover.py` passed ten times, and was not run without the fix.
