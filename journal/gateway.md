# A gateway, so that connections outlive their coordinator

**The problem.** Of 193 errors that clients saw under 325 faults, 167 came from a coordinator's death. Only the shell could follow a query, and
even a planned restart failed every PostgreSQL client and every write.

## Where the session's logic lives

| Option | Verdict |
|---|---|
| The gateway speaks Flight SQL to the coordinators, and encodes rows itself | Not built. It would need Arrow, every type's text form and the extended protocol, and so have a coordinator's causes to crash. |
| It watches the protocol, and replays `SET`, `Parse` and `DECLARE` | Not built. `set_config`, rollbacks and savepoints change the same state unseen. |
| The coordinator saves its own state, and the gateway holds replies until a state covers them | Built. The gateway reads only message headers. |

Holding replies back gives one rule for all cases: what the client has not seen may be done again. Short queries, system tables, pipelines and
implicit transactions need no code of their own. The state is signed, since anybody with a password can claim to be a gateway. It is JSON with
statements as text, so that it does not depend on one build's types.

## Writes

A commit's id alone was not enough. In `INSERT; SELECT; INSERT`, the replies before the commit must be at the gateway before it happens, or a
commit could be found whose rows are gone. So the coordinator sends a tentative mark and waits for its receipt. That also spares most moves
the fence: without such a mark, no commit can be under way.

Receipts travel behind the client's own messages, so a long pipeline would have blocked them. A second connection for them was the
alternative. A window of 64 messages needs no second login.

- `RETURNING` commits before its rows are sent, so that a conflict can be retried. Few rows are kept with the commit id, until the session's next commit or its end, or for two days after a move. More give 08007 and not 40001, on which programs write again.
- An export first ended in 08007 at any break. It now takes its id just before it publishes.
- **A wrong guess, found by reading.** `confirm_changes` waits only for this process's commits. A coordinator that found a dead one's commit would have confirmed it before any replica had it. It now makes an empty commit first. No test shows this.
- **Found by breaking the link at every mark.** A query that was taken over gives no page until its client confirms once. And a failed write to the link cancelled a query that should have been handed over.
- **Found by the promise check.** Logins that shared one read of the users, just after a start, had no key to verify their state. Five sessions were closed.

## Results

`scripts/python -m tests.promises --scenario …`, on an unoptimised build and a shared machine. No answer was wrong, and no write was lost or doubled.

| Scenario, seed | Faults of coordinators | Statements | Takeovers | Errors from faults |
|---|---|---|---|---|
| `gateway`, 4: kills, SIGTERM, pauses and cuts | 50 | 3,555 | 70 | 9 |
| `gateway_storm`, 3: kills and SIGTERM | 179 | 4,896 | 390 | 32 |
| `gateway_alone`, 2: the only coordinator restarts | 32 | 947 | 65 | 10 |

Every one of those errors was 40001 in an explicit transaction. Logins that a fault interrupted are excused, and were not counted.
`gateway_storm` with seed 2, for 60 s and 22 faults, had 3 errors. With the same clients connected directly it had 153, many from idle connections that had died.

`scripts/python -m benchmarks.gateway --rows 5000000`, at 591241cc, in turns on a shared machine. Medians, and the range.

| | Aim | Direct | Through a gateway |
|---|---|---|---|
| `SELECT 1` | | 1.29 ms | 1.55 ms |
| A lookup | +1 ms | 5.11 ms (3.4 to 18) | 5.74 ms (3.7 to 21) |
| An insert | | 12.1 ms | 12.8 ms |
| An export by `psql` | +5% | 1,145 ms (1,018 to 1,301) | 1,223 ms (1,079 to 1,365): **+6.8%, a miss**, though within the noise |
| The same with a kill | +2 s | | 1,313, 1,346 and 1,691 ms |

The gateway took 0.17 s of processor for each export. That build still wrote a journal for the lookup. Short queries now keep theirs in memory, whose gain was not measured.

## Not built

- **Taking over a write's finished work.** A write begins again, so a kill late in a long one costs all its time.
- **Rolling upgrades.** The link's encoding is held by a golden test, but nodes of two builds still refuse each other.
- **Asking for a commit's outcome without a gateway.** The shell still reports an interrupted write as unknown.
- **A repeatable transaction's snapshot** does not move, so `pg_dump` fails with 40001 at a break.

## Loading through a gateway, and what its review found

The gateway keeps a `COPY`'s data like any other request, so another coordinator can load it again. Beyond 16 MiB a mark lets it drop the data, and the statement can no longer move.
The first version passed at every break of a `COPY` that succeeds. Tests of one that fails, and of real signals, found more:

| Bug | Cause | Fix |
|---|---|---|
| A bound `COPY` in a lost transaction got two `ReadyForQuery`, which would put each later answer one statement late. | libpq sends a `Sync` before it knows of the copy. The resumed statement failed before it had consumed that. | A resumed `COPY` first skips to the client's data. |
| SIGTERM failed a `COPY`, also without a gateway. | Until its first round of up to 32 MiB, its session had no transaction, so the drain refused that round as new work. | An upload is admitted once, before the client sends data. |
| Temporary tables outlasted by five minutes a session that had left a coordinator and come back. | The hold that its first connection left had no owner. | A hold has its session's generation, and an end for good releases the earlier ones. |
| A session could still leave for a coordinator that was only ready first. | "Newly ready" needed the same probe connection to have seen it unfit. | It is measured from any change to ready. |

Releasing the earlier holds as soon as the session is back would be simpler. But a resume that is then dropped halfway would leave no hold, and the tables would go.
