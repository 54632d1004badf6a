# One path for reads, and one for commits

`Session` had 191 methods, spread over 30 files. The plan cache had its own copy of what follows planning, without the check of a repeatable snapshot, and so had to
be kept away from such transactions by a condition elsewhere. Whether a statement ran again was decided by comparing errors with constants, in five files.

| Now | Where, under `crates/coordinator/src/` |
|---|---|
| A cached plan and a fresh one pass the same function, which holds them to the snapshot and notes them. | `session/reading.rs` |
| Transactions, gathered inserts and compactions get one `CommitResult`. One function sorts errors into reasons for another try. | `storage/commit_result.rs` |
| Whether a statement runs again is a pure function. | `session/transaction/retry.rs` |
| A statement is lent a `Context`, through which it can change nothing of its session. | `session/commands/`, `session/context.rs` |

Counting re-exports as imports of the file that defines the name, the coordinator's largest circle of imports went from 79 files to 8, which are the driver's.
Parsing had to leave the statements' modules for that: a context takes a `Statement`, which holds each one's syntax.

**Missed.** The coordinator grew by 650 lines, to 30,750, mostly headers and imports: little had been copied, so little could go. The catalog's circle of 58 files stays
until `Catalog` is split in two. The session still has flags for what its client may have missed after a reconnection. They describe the client, not the commit, and
need Flight to ask by the commit's durable id.
