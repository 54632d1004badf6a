# A second reading of changed tests, and of the timed simulator

Someone who wrote none of it read `394d83fa` to `6a378af2`. The changed tests were not run.

## Identity

**The replacements are not all as strict.**

A stale catalog used to stop once a worker with a later commit came. Now, if an acceptance has drawn a new id, that worker is refused instead, and old rows are still served. `b8c231c7` makes this a documented limit.
The tests avoid it: `p48` in `test_recovery.py` lost its `ACCEPT`, most restores are handed every folder's id, and the simulation destroys the refused workers that matter to an acceptance.

The merged trial test is stricter wherever a trial has another id. It misses one that shares the id, or whose id is adopted by mistake. The simulation simply gives its trial another.
`ops64` and `ops72` have no successors for clones: if a clone joins first, its original gives up its disk id.

No new allowance of the simulation excuses a lost commit or an old answer that it has reached. But it does not reach these. `5f667678` reproduces stale rows and lost tables on real nodes.

| Commit | Change | Verdict |
|---|---|---|
| `a08902d7` | The excuse "forced and on no quorum" | Wider: it never checks that the history was forced. It excuses only a missing proof. |
| `a08902d7` | New disks heal later; namesakes skip a return | Narrower. The skipped state gives stale rows, now even once the real replica is back. |
| `a08902d7` | Seeds `ops61` and `ops68` removed | `ops68`'s rule is gone. `ops61`'s write-off remains, and needs a new seed. Both bugs' entries still name them. |
| `a08902d7` | The mutation of `gives_up_by_id` also turns ids off | Weaker: it no longer isolates its rule. |
| `a08902d7` | Four tests of doubtful recoveries merged | `ops63` lost PostgreSQL and its second live coordinator. |
| `a08902d7`, `5e7680e9`, `a9147aaf` | Failover `p48` and `s39`, `ops60`, `ops69` | Same rows, but three now need an administrator. `s39` no longer empties a disk. |
| `5e7680e9` | `COPY` beside `ALTER`; the judge of 40001 | Stricter. |
| `a1637083` | The rehearsal's limit, raised by a tenth | Wrong, and undone by `8c0ded8f`. |
| `528bd123` | A factor of 100,000 may be 10,000 | Loosened to fit 33,333, on a guessed cause. |
| `c3c1b6af` | A pinned seed became a search | Weaker: any refusal satisfies it. |
| `15075ed4`, `f0c9fd83` | No crowd on the smallest shape; stand-ins skip a lookup's filter | Unlisted, and acceptable. |
| `3342da25` | A holder ten times slower became three; a limit of 1.5 became 2.0 | Earlier, and softened. The first has no stated reason. Restore both, or record the misses. |

The other changes are sound.

### What was done about it

| Finding | Now |
|---|---|
| `ops64` and `ops72` with clones | One test, on a catalog in its place and on a standby. The system failed it, and [was mended](identity.md#what-a-third-tester-found). Clones with no original in sight remain the stated limit. |
| `ops63` | It has PostgreSQL and its second live coordinator again. |
| `s39` | It empties the disk again, as a second case. That one needs `RECOVER`, since a new replica takes a commit. |
| `ops61`'s seed | Not found: none of over 200,000 seeds writes a change off. The case on real nodes in `tests/bugs/test_histories.py` stands. |
| The simulation lacks the new refusals | It has refused replicas, the catalog's note of them, and the new id of a restored catalog. A rollback in place follows half of the acceptances that matter. |
| The excuse "forced and on no quorum" | It checks that the history was forced, and later than the catalog. It also knows the refusal for a quorum that stayed behind, without which 3 of 100,000 further seeds were called stuck. Seeds 3,051,438 and 4,028,921 are still called so: their recovery ends without a proof. The first has taken the latest history, and the wider excuse had hidden it. Their cause is not known. |
| The mutation of `gives_up_by_id` | With ids on, no seed reaches that rule. So the run without ids must now take no change, and the one without both must. |
| `3342da25` | Both bounds are as they were, and hold. |
| `c3c1b6af` | The search now wants a client that is refused another request's epoch. A pinned seed loses its case with each change of the scheduler. |
| `528bd123` | The cause was as guessed: each of three tasks counts the two rows of the broadcast side anew. The test now wants exactly 100,000 over a number of slices. The warning still understates such a factor. |

## The timed simulator

No price was lowered in these commits, and their new options make it harder. `6f5ca39e` had made local packs free.

It is fair for joins in place with the `uneven-` plays: half of the workers end at 74 to 79% of a stage, against a real 72 to 84%. Elsewhere it is optimistic:

- **Traffic.** A shuffled row costs about 18 ns, against some 80 of real sending. Links, disks and the coordinator cost nothing. `examples/timed.rs` uses only the uncalibrated `OWN` hardware.
- **Faults.** A dead or paused holder's stored rows arrive at once, for free. One simulated fault moves p99 from 2.36 to 2.40. Three real ones moved it from 2.7 to 3.9.
- **Many cores.** It gives a p99 of 2.04 on 240 × 32. Real machines gave 4.4 on 60 × 8.

Use it to compare designs, and not to show that an aim is met.
